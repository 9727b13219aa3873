"""What a restart or a reload must keep."""
import time
from pathlib import Path

from test_slow_voters import with_slow_disk_at_a1

from rig.client import Client, tally, tls_context
from rig.mesh import Mesh, Service
from rig.network import cut, heal, link
from rig.payers import Payers
from rig.shell import now, paced, require, sh, spawn, together, until
from rig.sites import announced, flow_rules, take_flowspec


def begin_restart(mesh, name):
    return spawn("restart", f"{mesh.program} --config profiles/admin restart {name}")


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
        assert has_resumed, f"not after {name}"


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
    assert answers == {"200": 20}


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
    assert longest < 6
    assert all(mesh.runs(key) <= 1 for key in payers.answers)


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
    assert not has_withdrawn


def test_a_restart_keeps_the_flowspec_rules_at_the_neighbour():
    mesh = Mesh(sites={"s1": [link(1, flowspec_rules=50)]})
    take_flowspec(mesh)
    announced(mesh)
    require(until(lambda: len(flow_rules(mesh)) == 5, 30), "the router lacks the rules")
    restart = begin_restart(mesh, "s1")
    were_withdrawn = until(lambda: not flow_rules(mesh), 10, 0.02)
    require(restart.wait(90) == 0, "the restart failed")
    assert not were_withdrawn


def test_a_restart_does_not_cut_a_graceful_shutdown_short():
    mesh = announced(Mesh(sites={"s1": [link(1, graceful_shutdown_s=20)], "s2": [link(2)]}))
    require(until(lambda: mesh.ctl("drain s1").code == 0, 30), "the drain was refused")
    began = now()
    begin_restart(mesh, "s1")
    assert until(lambda: 1 not in mesh.router.routes(), 60)
    lasted = now() - began
    assert lasted > 18


def test_a_site_forgets_the_services_that_were_removed():
    def services(turn):
        return [Service()] + [Service(f"tenant-{n}", 1000 + 16 * turn + n) for n in range(16)]
    mesh = Mesh(services=services(0)).up()
    for turn in (1, 2, 3):
        mesh.services = services(turn)
        mesh.init()
        mesh.reload("c-1", "a1")
        code, text = mesh.try_reload("s1")
        assert code == 0 and until(lambda: mesh.client(service=16).ask_once(timeout=2).status == 200, 30), text
    assert mesh.ask().status == 200


def test_a_restart_refuses_a_bad_profile_although_another_services_server_is_down():
    mesh = Mesh(services=[Service(), Service("web", 81, (8081,))]).up()
    require(mesh.ask(key="paid").status == 200, "the payment failed")
    accounts = '[gateway.service.payments]\naccount_header = "X-API-Key"\n'
    mesh.extra = accounts + "former_account_header = []\n"
    mesh.init()
    mesh.reload()
    mesh.extra = accounts
    mesh.init()
    mesh.install("a1")
    mesh.application("a", 8081).stop()
    require(until(lambda: mesh.local("a1")["lacks"], 20), "it stayed healthy")
    code, text = mesh.ctl("restart a1")
    assert code != 0 and "would refuse keyed requests" in text
    assert mesh.ask(key="next").status == 200


def test_a_lone_gateway_keeps_its_baseline_through_a_crash():
    def usual_rate():
        return mesh.local("a1").get("cap", {}).get("all", {}).get("usual_per_s", 0)
    mesh = Mesh().up()
    until(lambda: paced(20, 1, lambda _: mesh.ask()) and Path("state-a1/baseline").exists(), 45, 0)
    require(usual_rate() > 10, "it learnt no baseline")
    mesh.kill("a1")
    mesh.start("a1")
    assert until(lambda: usual_rate() > 10, 10)
