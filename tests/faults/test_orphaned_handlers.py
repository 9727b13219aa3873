"""Handlers run on after their connection, their shard or their gateway has ended."""
import threading

import pytest

from rig.client import tally
from rig.mesh import Mesh, Service
from rig.network import drop, stop_dropping
from rig.shell import background, require, sh, together, until

LIMIT = 4


def block_handlers(mesh):
    """Requests for /slow run until the event is set. Returns it, and a list of those that have begun."""
    application, may_end, begun = mesh.application(), threading.Event(), []
    answer = application.handle

    def handle(request):
        if request.path == "/slow":
            begun.append(request)
            may_end.wait()
        return answer(request)
    application.handle = handle
    return may_end, begun


def end_the_run(mesh, fault):
    if fault == "restart":
        mesh.must("restart a1")
    elif fault == "crash":
        mesh.kill("a1")
        mesh.start("a1")
    else:
        sh("kill -9 " + " ".join(map(str, mesh.workers("a1"))))


@pytest.mark.parametrize("fault", ["restart", "crash", "shard_dies"])
def test_handlers_of_an_earlier_run_keep_their_places_until_they_end(fault):
    """The other service has the same server, and a limit of its own."""
    limits = "".join(f"[gateway.service.{name}]\nmax_in_flight = {LIMIT}\n" for name in ("payments", "other"))
    mesh = Mesh(services=[Service(), Service("other", 8000)], extra="[gateway]\napplication_timeout_s = 3\n" + limits).up()
    may_end, begun = block_handlers(mesh)
    require(until(lambda: together(lambda _: mesh.ask("/slow", timeout=60), range(LIMIT)) and len(begun) == LIMIT, 90), "the handlers did not begin")
    end_the_run(mesh, fault)
    assert until(lambda: mesh.client(service=1).ask_once(timeout=60).status == 200, 90)
    labels = tally(together(lambda _: mesh.ask("/slow", timeout=60), range(LIMIT)))
    assert len(begun) == LIMIT, labels
    may_end.set()
    assert until(lambda: mesh.ask(timeout=60).status == 200, 90)


def test_unconfirmed_requests_keep_their_permits_when_a_partition_ends_their_connections():
    """The server answers probes, as it would beside one frozen process. `ss` stands in for a minute of silence."""
    mesh = Mesh(extra="[gateway]\napplication_timeout_s = 3\n").up()
    may_end, begun = block_handlers(mesh)
    require(until(lambda: mesh.ask("/slow", timeout=60).status == 504 and begun, 90), "no handler began")
    require(until(lambda: sh("ss -Htn state fin-wait-2 dport = 8080", "a1") and not sh("ss -Htn state fin-wait-1", "a1"), 60), "the close did not arrive")
    drop("app-a", "tcp dport 8080")
    sh("ss -Kt dport = 8080", "a1")
    stop_dropping("app-a")
    require(until(lambda: mesh.ask(timeout=60).status == 200, 90), "the server is not served again")
    assert not until(lambda: mesh.local("a1").get("cap", {}).get("unread") == 0, 5)
    assert until(lambda: mesh.local("a1").get("cap", {}).get("unread", 0) > 0, 60)
    may_end.set()
    assert until(lambda: mesh.local("a1").get("cap", {}).get("unread") == 0, 90)


def test_a_handler_that_has_confirmed_its_request_keeps_its_place_when_its_shard_dies():
    mesh = Mesh(extra="[gateway]\napplication_timeout_s = 600\n[gateway.service.payments]\nmax_in_flight = 1\nexpect_continue = true\n").up()
    may_end, begun = block_handlers(mesh)
    background(until, lambda: begun or mesh.ask("/slow", timeout=60) and begun, 90)
    require(until(lambda: begun, 90), "the handler did not begin")
    for _ in range(3):  # each waits for the place, for longer than the shard needs to notice the silence
        require(mesh.ask(timeout=60).status != 200, "the limit does not hold")
    end_the_run(mesh, "shard_dies")
    assert not until(lambda: mesh.ask(timeout=60).status == 200, 6)
    may_end.set()
    assert until(lambda: mesh.ask(timeout=60).status == 200, 90)
