"""A server that has frozen does not keep payments from the one that replaces it."""
import signal
from pathlib import Path

import pytest

from rig.client import tally
from rig.mesh import Mesh
from rig.shell import paced, spawn, until

SERVER = "require('http').createServer((request, answer) => request.resume().on('end', () => answer.end())).listen(+process.argv[2])"


@pytest.mark.parametrize("limit", ["", "max_in_flight = 20"], ids=["unlimited", "limited"])
def test_a_frozen_servers_replacement_gets_payments(limit):
    Path("server.js").write_text(SERVER)
    mesh = Mesh(own_applications=True, extra=f"[gateway]\napplication_timeout_s = 3\n[gateway.service.payments]\n{limit}\n")
    first = spawn("first", "node server.js 8080", "app-a")
    spawn("second", "node server.js 8081", "app-a")
    mesh.up()
    first.send_signal(signal.SIGSTOP)
    paced(30, 2, lambda n: mesh.ask(key=f"early-{n}"))
    mesh.services[0].servers = (8081,)
    mesh.init()
    mesh.reload()
    until(lambda: mesh.ask().status == 200, 15, 1)
    labels = tally(paced(5, 2, lambda n: mesh.ask(key=f"late-{n}")))
    assert labels == {"200": 10}
