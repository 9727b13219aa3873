"""Two services are renamed in one edit, each with its `former_name`."""
import time

import pytest

from rig.client import tally
from rig.mesh import Mesh, Service
from rig.shell import background, paced, require, until

pytestmark = pytest.mark.parametrize("server", [8081, 8080], ids=["separate", "shared"])


def rename(mesh, lines=""):
    """The lines are for payments."""
    mesh.services[0].name, mesh.services[1].name = "eu-payments", "eu-reports"
    mesh.extra = f'[gateway.service.eu-reports]\nformer_name = "reports"\n[gateway.service.eu-payments]\nformer_name = "payments"\n{lines}'
    mesh.init()


def test_a_renamed_service_is_not_charged_for_anothers_requests(server):
    limit = "max_in_flight = 8\n"
    mesh = Mesh(services=[Service(), Service("reports", 81, (server,))], extra=f"[gateway.service.payments]\n{limit}").up()
    for _ in range(10):
        background(lambda: mesh.client(service=1).ask("/report?delay=60", timeout=70))
    require(until(lambda: sum(receipt.path == "/report" for receipt in mesh.receipts) == 10, 10), "the reports did not begin")
    require(mesh.ask(key="before").status == 200, "a payment failed before the edit")
    rename(mesh, limit)
    mesh.reload()
    time.sleep(3)
    labels = tally(paced(5, 4, lambda n: mesh.ask(key=f"pay-{n}")))
    assert labels == {"200": 20}


def test_a_renamed_service_is_not_judged_by_anothers_rules(server):
    mesh = Mesh(services=[Service(), Service("reports", 81, (server,))]).up()
    mesh.must("rules add drop requests service reports method POST")
    require(until(lambda: mesh.client(service=1).ask_once().status == 403, 5), "the rule is not enforced")
    require(mesh.ask(key="before").status == 200, "a payment failed before the edit")
    rename(mesh)
    mesh.reload()
    time.sleep(2)
    label = mesh.ask(key="after").label
    assert label == "200"


def test_a_detour_finds_its_service_at_a_host_that_knows_neither_new_name(server):
    services = [Service(lines='hosts = ["pay.example"]'), Service("reports", 80, (server,))]
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}, services=services).up()
    client = mesh.client_of("a1")
    require(client.ask(key="pay").status == 200, "a payment failed before the edit")
    rename(mesh)
    mesh.reload("a1")
    mesh.application("a").stop()
    time.sleep(6)
    label = client.ask(key="pay").label
    assert label == "200 replay"
    assert mesh.runs("pay") == 1
