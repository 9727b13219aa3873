"""A sibling inherits the share of a gateway that is dead, frozen or cut off, and the cap holds whichever it was."""
import os
import signal
import threading
import time
from contextlib import contextmanager

import pytest
from servers import Server, reads
from test_cap import fullest_second

from rig.mesh import Mesh, Service
from rig.network import cut, drop, heal, stop_dropping
from rig.open_bug import excused_if
from rig.shell import require, sh, until

CAP = 200


def start(servers=(8080,)):
    mesh = Mesh(origins={"a": ["a1", "a2"]}, cap=CAP, own_applications=True, services=[Service(servers=servers)])
    running = [Server("node", port) if port == 8080 else Server("silent", port) for port in servers]
    return mesh.up(), running


@contextmanager
def excess_demand(mesh):
    """Clients that ask for twice the cap, and connect anew after a failure."""
    is_over = threading.Event()

    def ask(n):
        client = mesh.client()
        time.sleep(n / 400)
        while not is_over.wait(0.3):
            if client.ask("/pay?delay=0.01", timeout=2).status == 0:
                client.close()
    clients = [threading.Thread(target=ask, args=(n,)) for n in range(200)]
    for client in clients:
        client.start()
    try:
        time.sleep(6)
        require(all(mesh.local(name)["cap"]["granted"] > CAP for name in mesh.gateways()), "a gateway had no clients")
        yield
    finally:
        is_over.set()
        for client in clients:
            client.join()


def inherited(mesh, name="a2"):
    return mesh.local(name)["cap"]["inherited_rps"]


def have_their_own(mesh):
    return all(mesh.local(name).get("cap", {}).get("home_rps") == CAP / 2 and not inherited(mesh, name) for name in mesh.gateways())


def rate_over(seconds):
    began = time.time()
    time.sleep(seconds)
    return sum(began <= moment < began + seconds for moment in reads()) / seconds


FAULTS = {
    "killed": (lambda mesh: mesh.kill("a1"), lambda mesh: mesh.start("a1")),
    "frozen": (lambda mesh: mesh.signal_all("a1", signal.SIGSTOP), lambda mesh: mesh.signal_all("a1", signal.SIGCONT)),
    "supervisor-frozen": (lambda mesh: os.kill(mesh.processes["a1"].pid, signal.SIGSTOP),
                          lambda mesh: os.kill(mesh.processes["a1"].pid, signal.SIGCONT)),
    "cut-off": (lambda mesh: cut("a1"), lambda mesh: heal("a1")),
}


@pytest.mark.parametrize("fault", FAULTS)
def test_a_sibling_inherits_the_share_and_gives_it_back(fault):
    mesh, _ = start()
    begin, end = FAULTS[fault]
    with excess_demand(mesh):
        begin(mesh)
        assert until(lambda: inherited(mesh) >= CAP / 4, 10, 0.3)
        assert until(lambda: rate_over(2) >= 0.7 * CAP, 10)
        end(mesh)
        assert until(lambda: have_their_own(mesh), 20, 0.3)
        time.sleep(2)
    assert fullest_second() <= CAP


def test_siblings_that_are_cut_off_from_each_other_keep_their_own_shares():
    mesh, _ = start()
    with excess_demand(mesh):
        drop("a1", f"ip saddr {mesh.address['a2']}")
        drop("a2", f"ip saddr {mesh.address['a1']}")
        assert not until(lambda: inherited(mesh, "a1") or inherited(mesh, "a2"), 7, 0.3)
        assert have_their_own(mesh)
        stop_dropping("a1")
        stop_dropping("a2")
        time.sleep(2)
    assert fullest_second() <= CAP


def test_what_a_dead_gateway_left_at_a_frozen_server_is_not_inherited():
    mesh, (_, server) = start(servers=(8080, 8081))
    with excess_demand(mesh):
        server.freeze()
        time.sleep(2)
        unread = mesh.local("a1")["cap"]["unread"]
        require(unread > 0, "the frozen server got no request")
        mesh.kill("a1")
        assert 0 < until(lambda: inherited(mesh), 10, 0.3) <= CAP / 2 - unread
        time.sleep(3)
        server.thaw()
        time.sleep(2)
    assert fullest_second() <= CAP


def test_the_cap_holds_through_hand_overs_at_both_siblings():
    mesh, _ = start()
    with excess_demand(mesh):
        for name in ("a1", "a2", "a1"):
            mesh.must(f"restart {name}")
            assert mesh.local(name)["cap"]["home_rps"] > 0
        assert until(lambda: rate_over(2) >= 0.7 * CAP, 15)
    assert fullest_second() <= CAP


def test_an_heir_keeps_its_inheritance_when_it_and_its_witnesses_crash():
    mesh, _ = start()
    with excess_demand(mesh):
        mesh.kill("a1")
        require(until(lambda: inherited(mesh), 10, 0.3), "a2 inherited nothing")
        mesh.kill("a2", "s1", "c-1")
        mesh.start("a2", "s1", "c-1")
        assert until(lambda: mesh.local("a2") and inherited(mesh) >= CAP / 4, 20, 0.3)
        time.sleep(2)
    assert fullest_second() <= CAP


@pytest.mark.open_bug("witnesses keep a gateway's bequest only in memory")
def test_an_heir_keeps_its_inheritance_through_a_reboot():
    mesh, _ = start()
    time.sleep(3)
    mesh.kill("a1")
    require(until(lambda: inherited(mesh), 10, 0.3), "a2 inherited nothing")
    mesh.kill("a2")
    sh("rm -r /run/a2")
    mesh.start("a2")
    require(until(lambda: mesh.local("a2"), 20), "a2 did not start")
    has_inherited = until(lambda: inherited(mesh), 8, 0.3)
    with excused_if(until(lambda: mesh.ask(timeout=2).status == 200, 20)):
        assert has_inherited


def test_an_heir_keeps_its_inheritance_through_a_hand_over():
    mesh, _ = start()
    with excess_demand(mesh):
        mesh.kill("a1")
        require(until(lambda: inherited(mesh), 10, 0.3), "a2 inherited nothing")
        mesh.must("restart a2")
        assert until(lambda: inherited(mesh) >= CAP / 4, 10, 0.3)
        time.sleep(2)
    assert fullest_second() <= CAP
