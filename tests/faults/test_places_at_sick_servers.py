"""A server's handlers hang, and a healthy server joins it."""
import threading
import time

import pytest

from rig.client import tally
from rig.mesh import Mesh
from rig.open_bug import excused_if
from rig.shell import paced, require, together, until

SETTINGS = '[gateway]\napplication_timeout_s = 3\n[gateway.service.payments]\nmax_in_flight = 8\nhealth_path = "/health"\n'


@pytest.mark.parametrize("old", ["removed", "listed"])
def test_a_healthy_server_gets_payments_beside_one_that_hangs(old):
    mesh = Mesh(extra=SETTINGS).up()
    mesh.application().handle = lambda request: threading.Event().wait()
    timed_out = tally(together(lambda n: mesh.ask(key=f"stuck-{n}"), range(12)))
    require(timed_out.get("504 application_timeout") == 8, timed_out)
    require(until(lambda: mesh.local("a1")["proxy"]["healthy_applications"] == 0, 30), "the server stayed healthy")
    mesh.services[0].servers = (8081,) if old == "removed" else (8080, 8081)
    mesh.init()
    mesh.reload()
    require(until(lambda: mesh.local("a1")["proxy"]["healthy_applications"] == 1, 20), "the new server is not healthy")
    time.sleep(6)
    labels = tally(paced(5, 4, lambda n: mesh.ask(key=f"pay-{n}")))
    assert labels == {"200": 20}


@pytest.mark.open_bug("a stuck handler looks like a slow one, and keeps its place")
def test_a_healthy_server_gets_payments_though_some_handlers_are_stuck_for_good():
    mesh = Mesh(extra=SETTINGS).up()
    timed_out = tally(together(lambda n: mesh.ask("/pay?delay=600", key=f"stuck-{n}"), range(12)))
    require(timed_out.get("504 application_timeout") == 8, timed_out)
    time.sleep(6)
    labels = tally(paced(5, 4, lambda n: mesh.ask(key=f"pay-{n}")))
    with excused_if(all(label in ("200", "refused") or label.startswith("503") for label in labels)):
        assert labels == {"200": 20}
