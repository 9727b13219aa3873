"""What a restart or a reload should keep, and does not."""
import time
from pathlib import Path

import pytest
from test_slow_voters import with_slow_disk_at_a1

from rig.client import Client, tally, tls_context
from rig.mesh import Mesh, Service
from rig.network import cut, heal, link
from rig.open_bug import excused_if
from rig.payers import Payers
from rig.shell import now, require, sh, spawn, together, until
from rig.sites import announced, flow_rules, take_flowspec


def begin_restart(mesh, name):
    return spawn("restart", f"{mesh.program} --config profiles/admin restart {name}")


@pytest.mark.open_bug("a reload keeps only one former key for tickets, and a restart keeps none")
def test_a_ticket_resumes_after_two_reloads_and_after_a_restart():
    def connect(session=None):
        client = Client(port=443)
        client.sock = context.wrap_socket(client.connect(), server_hostname="pay.example", session=session)
        assert client.ask().status == 200
        return client.sock
    mesh, context = Mesh(services=[Service(port=443, tls="tls")]).up(), tls_context()
    changes = {"one reload": lambda: mesh.reload("a1"), "two reloads": lambda: mesh.reload("a1", "a1"), "a restart": lambda: mesh.must("restart a1")}
    for name, change in changes.items():
        first = connect()
        change()
        mesh.await_service()
        has_resumed = connect(first.session).session_reused
        with excused_if(name != "one reload"):
            assert has_resumed, f"not after {name}"


@pytest.mark.open_bug("a site that missed a hand-over resets the clients that it saw lately")
def test_a_site_that_missed_a_hand_over_resets_nobody():
    mesh = announced(Mesh(sites={"s1": [link(1)], "s2": [link(2)]}))
    mesh.router.force_route(1)
    clients = [mesh.client_of("a1") for _ in range(20)]
    restart = begin_restart(mesh, "a1")
    require(until(lambda: "handing over to" in mesh.log("a1"), 30, 0.005), "the restart did not begin")
    cut("s1")
    require(until(lambda: "taking over" in mesh.log("a1"), 60, 0.01), "nothing was handed over")
    time.sleep(0.2)
    heal("s1")
    require(restart.wait(90) == 0, "the restart failed")
    mesh.await_service()
    answers = tally(together(lambda client: client.ask(timeout=30), clients))
    with excused_if(set(answers) <= {"200", "reset"}):
        assert answers == {"200": 20}


@pytest.mark.open_bug("a gateway stops serving, and then waits for its disk")
def test_a_gateway_with_a_slow_disk_holds_its_clients_only_briefly_in_a_restart():
    mesh = with_slow_disk_at_a1({"a": ["a1"], "b": ["b1"], "c": ["c1"]})
    with Payers([mesh.client_of("a1") for _ in range(4)]) as payers:
        Path("slow").touch()
        time.sleep(5)
        restart = begin_restart(mesh, "a1")
        until(lambda: restart.poll() is not None, 10)
        Path("slow").unlink()
        restart.wait(90)
    longest = max(answer.took for answer in payers.answers.values())
    with excused_if(longest < 30):  # TCP tries again after 13 and 26 s
        assert longest < 6
    assert all(mesh.runs(key) <= 1 for key in payers.answers)


@pytest.mark.open_bug("a site stops serving, and then waits for its disk past the hand-over's deadline")
def test_a_site_whose_disk_hangs_keeps_its_routes_through_a_restart():
    mesh = Mesh()
    sh("truncate -s 200M disk; mkfs.ext4 -q disk; mount -o loop disk state-s1")
    client = announced(mesh).client()
    sh("fsfreeze -f state-s1")
    try:
        # The site stores how far the ledger has come, so payments leave one of its writes waiting.
        require(not until(lambda: client.ask(key=f"pay-{now()}").status != 200, 12, 0.2), "the hung disk alone did harm")
        begin_restart(mesh, "s1")
        has_withdrawn = until(lambda: not mesh.router.routes(), 28, 0.5)
    finally:
        sh("fsfreeze -u state-s1")
    with excused_if(until(lambda: mesh.ask(timeout=2).status == 200, 90, 0.5)):
        assert not has_withdrawn


@pytest.mark.open_bug("a site's successor does not inherit its Flowspec rules")
def test_a_restart_keeps_the_flowspec_rules_at_the_neighbour():
    mesh = Mesh(sites={"s1": [link(1, flowspec_rules=50)]})
    take_flowspec(mesh)
    announced(mesh)
    require(until(lambda: len(flow_rules(mesh)) == 5, 30), "the router lacks the rules")
    restart = begin_restart(mesh, "s1")
    were_withdrawn = until(lambda: not flow_rules(mesh), 10, 0.02)
    require(restart.wait(90) == 0, "the restart failed")
    with excused_if(until(lambda: len(flow_rules(mesh)) == 5, 15)):
        assert not were_withdrawn


@pytest.mark.open_bug("a site's successor does not inherit its graceful shutdowns")
def test_a_restart_does_not_cut_a_graceful_shutdown_short():
    mesh = announced(Mesh(sites={"s1": [link(1, graceful_shutdown_s=20)], "s2": [link(2)]}))
    require(until(lambda: mesh.ctl("drain s1").code == 0, 30), "the drain was refused")
    began = now()
    begin_restart(mesh, "s1")
    assert until(lambda: 1 not in mesh.router.routes(), 60)
    lasted = now() - began
    with excused_if(2 in mesh.router.routes()):
        assert lasted > 18


@pytest.mark.open_bug("a removed service keeps its place in the filter until the site restarts")
def test_a_site_forgets_the_services_that_were_removed():
    def services(turn):
        return [Service()] + [Service(f"tenant-{n}", 1000 + 16 * turn + n) for n in range(16)]
    mesh = Mesh(services=services(0)).up()
    for turn in (1, 2, 3):
        mesh.services = services(turn)
        mesh.init()
        mesh.reload("c-1", "a1")
        code, text = mesh.try_reload("s1")
        with excused_if(turn == 3 and "counting those removed" in text):
            assert code == 0 and until(lambda: mesh.client(service=16).ask_once(timeout=2).status == 200, 30), text
    assert mesh.ask().status == 200
