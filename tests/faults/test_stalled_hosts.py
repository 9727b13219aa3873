"""Payments take detours from an origin without an application, while one of two idle hosts stalls."""
import os
import signal
import time

from rig.client import tally
from rig.mesh import Mesh
from rig.shell import paced


def test_a_detour_goes_to_the_host_that_works():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}).up()
    for origin in "bc":
        mesh.application(origin).stop()  # so that all connections go to a1
    time.sleep(4)
    clients = [mesh.client_of("a1") for _ in range(120)]
    for origin in "bc":
        mesh.start_application(origin)
    mesh.application("a").stop()
    time.sleep(4)
    for pid in mesh.workers("b1"):
        os.kill(pid, signal.SIGSTOP)
    labels = tally(paced(20, 6, lambda n: clients[n].ask(key=f"pay-{n}")))
    assert all(mesh.runs(f"pay-{n}") <= 1 for n in range(120))
    assert labels == {"200": 120}, labels
