"""Status names a fault that fails every client, and does not take those clients for bots."""
import re
import ssl
import threading
import time

import pytest
from test_service_outages import first_line

from rig.client import tally
from rig.mesh import Mesh, Service
from rig.shell import background, paced, require, sh, until


@pytest.mark.parametrize("lines", ["", 'protocol = "tcp"'], ids=["http", "passthrough"])
def test_status_is_not_calm_while_a_server_answers_nobody(lines):
    mesh = Mesh(services=[Service(lines=lines)]).up()
    mesh.handle_with(lambda request: time.sleep(100))
    labels = tally(paced(5, 12, lambda n: mesh.ask(key=f"pay-{n}", timeout=6)))
    require(labels == {"timeout": 60}, labels)
    line = first_line(mesh)
    assert mesh.runs("pay-0") == 1
    assert not line.endswith("calm")


@pytest.mark.parametrize("is_trusted", [True, False])
def test_a_merchant_that_rejects_the_certificate_is_no_attack(is_trusted):
    mesh = Mesh(services=[Service(port=443, tls="tls")]).up()
    settings = {} if is_trusted else {"tls": ssl.create_default_context()}
    answers = paced(7, 15, lambda n: mesh.client("100.64.9.9", **settings).ask_once(key=f"pay-{n}"))
    require(all((answer.status == 200) == is_trusted for answer in answers), tally(answers))
    line = first_line(mesh)
    assert "attack" not in line
    assert is_trusted or "handshakes a second fail" in line
    assert mesh.client("100.64.9.9").ask_once().status == 200


def test_the_mesh_is_not_ready_while_every_client_rejects_the_certificate():
    mesh, over = Mesh(services=[Service(port=443, tls="tls")]).up(), threading.Event()
    distrustful = ssl.create_default_context()

    def try_until_over():
        while not over.wait(0.05):
            mesh.client(tls=distrustful).ask_once()
    background(try_until_over)
    assert until(lambda: re.search("not ready:.*past the TLS handshake", mesh.ctl("status --wait 1").text, re.S), 60)
    over.set()
    mesh.must("status --wait 60")


def test_init_says_that_the_rest_of_a_prefix_goes_dark():
    mesh = Mesh()
    mesh.init()
    assert re.search(r"announce all of \S+/24\. .* goes dark", sh(f"{mesh.program} init mesh.toml --out other"))
