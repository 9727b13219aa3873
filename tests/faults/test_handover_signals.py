"""Signals that reach a site while it replaces itself."""
import re
import signal
import time
from pathlib import Path

import pytest

from rig.client import tally
from rig.mesh import Mesh
from rig.network import link
from rig.shell import paced, require, until


def two_sites():
    mesh = Mesh(sites={"s1": [link(1, prefer=200)], "s2": [link(2)]}).up()
    require(until(lambda: len(mesh.router.routes()) == 2, 30), "a route is missing")
    return mesh, mesh.processes["s1"]


def test_a_site_that_is_stopped_in_a_handover_serves_its_last_clients():
    mesh, daemon = two_sites()
    mesh.router.force_route(1)

    def ask(n):
        if n == 10:
            daemon.send_signal(signal.SIGUSR2)
        if n == 13:
            daemon.terminate()
        return mesh.ask(timeout=3)
    assert tally(paced(10, 20, ask)) == {"200": 200}


@pytest.mark.parametrize("number", [signal.SIGHUP, signal.SIGUSR2], ids=["hup", "usr2"])
def test_a_signal_in_a_handover_does_not_kill_the_site(number):
    _, daemon = two_sites()

    def is_caught():
        mask = re.search(r"SigCgt:\s+(\w+)", Path(f"/proc/{daemon.pid}/status").read_text())[1]
        return int(mask, 16) >> (number - 1) & 1
    daemon.send_signal(signal.SIGUSR2)
    until(lambda: not is_caught(), 10, 0.001)
    daemon.send_signal(number)
    time.sleep(5)
    assert daemon.poll() is None
