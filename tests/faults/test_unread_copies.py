"""Other nodes' copies of a gateway's record of unconfirmed requests must not cost it service."""
import signal
import threading
import time

from rig.mesh import Mesh, Service
from rig.network import cut, drop, heal, link
from rig.shell import background, require, sh, until


def unread(mesh):
    return mesh.local("a1").get("cap", {}).get("unread")


def test_a_gateway_that_has_rebooted_waits_for_no_holder_that_is_down():
    """The other two gateways carry the site's lease while the controllers have no quorum."""
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}, controllers=3, sites={"s1": [link(1, prefer=200)], "s2": [link(2)]}).up()
    mesh.kill("a1", "s2", "c-1")
    mesh.signal_all("c-2", signal.SIGSTOP)
    sh("rm -r /run/a1")
    mesh.start("a1")
    assert until(lambda: (answer := mesh.ask(timeout=1)).status == 200 and mesh.address["a1"].endswith("." + answer.receipt["peer"]), 15)


def busy_beside_a_server_that_is_off():
    """Gives the mesh, and the event that ends its 40 requests."""
    mesh, may_end = Mesh(cap=100, services=[Service(servers=(8080, 8081))]).up(), threading.Event()
    drop("app-a", "tcp dport 8081")
    require(until(lambda: "failing its health check" in mesh.log("a1"), 20), "the server was not missed")
    mesh.handle_with(lambda request: (request.read_body(), request.path.startswith("/slow") and may_end.wait(60), request.answer()))
    for n in range(40):
        background(mesh.ask, f"/slow{n}")
        time.sleep(0.03)
    require(until(lambda: unread(mesh) >= 40, 5), "the requests were not sent")
    time.sleep(0.6)
    return mesh, may_end


def permits_held_after_a_reboot(mesh):
    sh("rm -r /run/a1")
    mesh.start("a1")
    require(until(lambda: mesh.ask(timeout=1).status == 200, 20), "nobody is served")
    time.sleep(3)
    until(lambda: unread(mesh) == 0, 5)
    return unread(mesh)


def test_an_orderly_reboot_costs_no_permits_for_a_server_that_is_off():
    mesh, may_end = busy_beside_a_server_that_is_off()
    threading.Timer(3, may_end.set).start()
    mesh.stop("a1")
    assert permits_held_after_a_reboot(mesh) == 0


def test_the_old_copy_of_a_holder_that_was_cut_off_costs_no_permits():
    mesh, may_end = busy_beside_a_server_that_is_off()
    cut("c-1")
    may_end.set()
    require(until(lambda: unread(mesh) == 0, 10), "the requests did not end")
    mesh.stop("a1")
    heal("c-1")
    assert permits_held_after_a_reboot(mesh) == 0
