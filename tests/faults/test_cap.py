"""The cap behind real servers: never exceeded in any second, and used where the server confirms what it reads."""
import bisect
import os
import signal
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from servers import Server, reads

from rig.application import pay
from rig.client import Pool, tally
from rig.mesh import Mesh, Service
from rig.network import cut, drop, heal
from rig.open_bug import excused_if
from rig.shell import background, paced, require, sh, together, until

CAP = 100
CONFIRMING = ["nginx", "node", "threads", "nginx-http2", "node-http2"]


def start(kind, extra="", expect=True):
    setting = "application_http2" if kind.endswith("http2") else "expect_continue"
    mesh = Mesh(cap=CAP, own_applications=True, extra=extra + f"[gateway.service.payments]\n{setting} = true\n" * expect)
    server = Server(kind)
    return mesh.up(), server


@contextmanager
def excess_demand(seconds, delay=0.3):
    pools = [Pool() for _ in range(300)]
    with ThreadPoolExecutor() as thread:
        answers = thread.submit(paced, 1.4 * CAP, seconds, lambda n: pools[n % 300].ask(f"/pay?delay={delay}", timeout=8))
        yield
    require(tally(answers.result()).get("200", 0) > 2 * CAP, tally(answers.result()))


def fullest_second():
    times = reads()
    return max(bisect.bisect_left(times, moment + 1) - first for first, moment in enumerate(times))


def use_of_cap(kind, expect=True):
    """In each span of 5 s, and what `status` calls usable. Answers take 0.5 s."""
    mesh, _ = start(kind, expect=expect)
    began = time.time()
    with excess_demand(21, delay=0.5):
        time.sleep(20)
        usable = mesh.local("a1")["cap"]["usable_rps"]
    times = reads()
    require(fullest_second() <= CAP, "the cap was exceeded")
    spans = [began + 5 + tenth / 10 for tenth in range(105)]
    uses = [(bisect.bisect(times, at + 5) - bisect.bisect(times, at)) / (5 * CAP) for at in spans]
    print(f"{kind}: least use {min(uses):.1%}, median {statistics.median(uses):.1%}, usable {usable}")
    return uses, usable


@pytest.mark.open_bug("on busy cores the worst 5 s fall short")
@pytest.mark.parametrize("kind", CONFIRMING)
def test_a_slow_server_that_says_100_uses_95_percent_of_its_cap(kind):
    uses, _ = use_of_cap(kind)
    require(statistics.median(uses) >= 0.95, "most spans fell short, which busy cores do not excuse")
    with excused_if(min(uses) >= 0.85):  # a stall of half a second
        assert min(uses) >= 0.95


@pytest.mark.open_bug("without a 100, only its answer shows that a request was read")
def test_a_slow_silent_server_uses_95_percent_of_its_cap():
    uses, _ = use_of_cap("silent")
    with excused_if(min(uses) >= 0.55):  # a permit is held for 1.5 s, so it serves three times in the worst span: 60%
        assert min(uses) >= 0.95


@pytest.mark.open_bug("no server is asked for a 100 unless its operator says that it bears the field")
def test_a_slow_server_uses_95_percent_of_its_cap_by_default():
    uses, _ = use_of_cap("node", expect=False)
    with excused_if(min(uses) >= 0.55):
        assert min(uses) >= 0.95


def test_status_shows_what_a_silent_server_can_use():
    uses, usable = use_of_cap("silent")
    assert usable == pytest.approx(statistics.median(uses) * CAP, abs=10)


@pytest.mark.parametrize("kind", CONFIRMING + ["nginx-reuseport", "forked", "silent"])
def test_the_cap_holds_through_freezes_loss_a_partition_and_a_restart(kind):
    mesh, server = start(kind, expect=kind != "silent")
    with excess_demand(36):
        for _ in range(3):
            time.sleep(3)
            server.freeze()
            time.sleep(2)
            server.thaw()
        drop("app-a", "numgen random mod 100 == 0")
        time.sleep(5)
        cut("app-a")
        time.sleep(4)
        heal("app-a")
        time.sleep(5)
        mesh.kill("a1")
        mesh.start("a1")
    assert fullest_second() <= CAP


@pytest.mark.several_shards
def test_the_cap_holds_when_a_process_is_frozen_for_longer_than_the_timeout():
    _, server = start("forked", extra="[gateway]\napplication_timeout_s = 1\n")
    with excess_demand(14):
        time.sleep(4)
        server.freeze()
        time.sleep(7)
        server.thaw()
    assert fullest_second() <= CAP


@pytest.mark.several_shards
@pytest.mark.parametrize("reboots, is_barred", [(False, False), (True, False), (False, True)])
def test_the_cap_holds_when_a_gateway_restarts_while_one_of_two_servers_is_frozen(reboots, is_barred):
    mesh = Mesh(cap=CAP, own_applications=True, services=[Service(servers=(8080, 8081))])
    server, _ = Server("threads"), Server("threads", 8081)
    mesh.up()
    with excess_demand(20 + 3 * is_barred):
        time.sleep(3)
        server.freeze()
        time.sleep(2)
        if is_barred:
            require(until(lambda: ":8080" in sh("cat /run/a1/barred"), 10), "the server was not barred")
        mesh.kill("a1")
        if reboots:
            sh("rm -f /run/a1/unread /run/a1/barred /run/a1/unconfirmed")
        mesh.start("a1")
        time.sleep(12)
        server.thaw()
    assert fullest_second() <= CAP


@pytest.mark.parametrize("orphans_last_s, down_s, restarts", [(60, 0, 1), (3, 0, 1), (1, 2, 1), (3, 0, 2)])
def test_the_cap_holds_when_a_gateway_restarts_while_one_of_a_servers_processes_is_frozen(orphans_last_s, down_s, restarts):
    mesh, server = start("forked")
    sh(f"sysctl net.ipv4.tcp_fin_timeout={orphans_last_s}", "a1")
    with excess_demand(20):
        time.sleep(3)
        server.freeze()
        time.sleep(2)
        for _ in range(restarts):
            mesh.kill("a1")
            time.sleep(down_s)
            mesh.start("a1")
            time.sleep(12 / restarts - down_s)
        server.thaw()
    assert fullest_second() <= CAP
    require(until(lambda: mesh.local("a1")["cap"]["unread"] == 0, 20), "permits stayed held")


@pytest.mark.parametrize("frozen", ["process", "server"])
@pytest.mark.parametrize("then_supervisor", [False, True])
def test_the_cap_holds_when_shards_die_one_by_one_beside_a_frozen_server(frozen, then_supervisor):
    mesh = Mesh(cap=CAP, own_applications=True, services=[Service(servers=(8080, 8081) if frozen == "server" else (8080,))],
                extra="[gateway]\nworkers = 4\n" + "[gateway.service.payments]\nexpect_continue = true\n" * (frozen == "process"))
    server, _ = Server("threads" if frozen == "server" else "forked"), Server("threads", 8081)
    mesh.up()
    with excess_demand(20):
        time.sleep(3)
        server.freeze()
        time.sleep(2)
        for shard in mesh.workers("a1"):
            os.kill(shard, signal.SIGKILL)
            time.sleep(0.5)
        if then_supervisor:
            mesh.processes["a1"].kill()
            mesh.processes["a1"].wait()
            mesh.start("a1")
        time.sleep(10)
        server.thaw()
    assert fullest_second() <= CAP
    assert until(lambda: mesh.local("a1")["cap"]["unread"] == 0, 20), sh("ss -tano", "a1") + sh("ss -tano", "app-a")


@pytest.mark.parametrize("reboots", [False, True])
def test_the_cap_holds_when_a_gateway_whose_disk_was_full_restarts_late(reboots):
    mesh = Mesh(cap=CAP, own_applications=True, extra="[gateway.service.payments]\nexpect_continue = true\n")
    sh("mount -t tmpfs -o size=256m tmpfs state-a1")
    server = Server("forked")
    mesh.up()
    sh("sysctl net.ipv4.tcp_fin_timeout=1", "a1")
    sh("cat /dev/zero > state-a1/filler || true")
    with excess_demand(20):
        time.sleep(3)
        server.freeze()
        time.sleep(2)
        mesh.kill("a1")
        sh("rm -f state-a1/filler" + " /run/a1/unread /run/a1/barred /run/a1/unconfirmed" * reboots)
        time.sleep(2)
        mesh.start("a1")
        time.sleep(10)
        server.thaw()
    assert fullest_second() <= CAP


def reboot_with_no_record(frozen, also_restarted, seconds_after_the_freeze):
    """As after a disk has hung or been replaced. One of the two nodes that have a copy loses it too."""
    mesh = Mesh(cap=CAP, own_applications=True, services=[Service(servers=(8080, 8081) if frozen == "server" else (8080,))],
                extra="[gateway.service.payments]\nexpect_continue = true\n")
    server, _ = Server("threads" if frozen == "server" else "forked"), Server("threads", 8081)
    mesh.up()
    sh("sysctl net.ipv4.tcp_fin_timeout=1", "a1")
    with excess_demand(30):
        time.sleep(3)
        server.freeze()
        time.sleep(seconds_after_the_freeze)
        mesh.kill("a1", also_restarted)
        sh("rm -rf /run/a1 state-a1/unread state-a1/unconfirmed")
        time.sleep(2)
        mesh.start("a1", also_restarted)
        time.sleep(20)
        server.thaw()
    return mesh


@pytest.mark.parametrize("frozen, also_restarted", [("process", "s1"), ("server", "c-1")])
def test_the_cap_holds_when_a_gateway_reboots_with_no_record_of_its_own(frozen, also_restarted):
    mesh = reboot_with_no_record(frozen, also_restarted, 2)
    assert fullest_second() <= CAP
    assert until(lambda: mesh.local("a1")["cap"]["unread"] == 0, 20)


def test_the_cap_holds_when_a_gateway_reboots_just_as_a_server_freezes():
    reboot_with_no_record("server", "c-1", 0.3)
    assert fullest_second() <= CAP


def test_the_cap_holds_when_a_server_that_seems_to_have_lost_power_reads_on():
    """The gateway sees what it does in test_a_server_that_loses_power_leaves_the_cap_to_the_other."""
    mesh = Mesh(cap=CAP, own_applications=True, services=[Service(servers=(8080, 8081))], extra="[gateway]\napplication_timeout_s = 2\n")
    server, other = Server("silent"), Server("silent", 8081)
    mesh.up()
    with excess_demand(14, delay=0):
        time.sleep(3)
        server.freeze()
        other.freeze()  # for a moment, so that they are equally busy and both get requests
        time.sleep(0.7)
        other.thaw()
        drop("app-a", "tcp dport 8080")
        drop("app-a", "tcp sport 8080", "output")
        time.sleep(8)
        unread = mesh.local("a1")["cap"]["unread"]
        server.thaw()
    print(f"{unread} were unread, and the fullest second had {fullest_second()}")
    assert fullest_second() <= CAP


def permits_held_after_a_crash(mesh):
    """Of some 40 requests that are unanswered when the gateway dies, once all have been answered."""
    answers_may_go = threading.Event()

    def handle(request):
        if request.path == "/slow":
            answers_may_go.wait()
        pay(request)
    mesh.handle_with(handle)
    require(until(lambda: background(mesh.ask, "/slow") or sum(receipt.path == "/slow" for receipt in mesh.receipts) >= 40, 30, 0.03),
            "they did not arrive")
    mesh.kill("a1")
    answers_may_go.set()
    mesh.start("a1")
    require(until(lambda: mesh.local("a1"), 20), "the gateway did not start")
    until(lambda: mesh.local("a1")["cap"]["unread"] <= 4, 10)
    return mesh.local("a1")["cap"]["unread"]


@pytest.mark.parametrize("most", [4, pytest.param(1, marks=pytest.mark.open_bug(
    "a long-poll looks like a frozen process, whose last requests leave no connection to watch"))])
def test_one_long_poll_does_not_keep_the_permits_of_all_that_a_crash_cut_off(most):
    mesh = Mesh(cap=CAP, extra="[gateway]\napplication_timeout_s = 120\n").up()
    background(lambda: mesh.ask("/poll?delay=120", method="GET", timeout=120))
    require(until(lambda: any(receipt.path == "/poll" for receipt in mesh.receipts), 10), "the poll did not arrive")
    time.sleep(1)
    held = permits_held_after_a_crash(mesh)
    with excused_if(held <= 4):
        assert held <= most


def test_a_crash_costs_no_permits_for_a_server_that_was_already_off():
    mesh = Mesh(cap=CAP, services=[Service(servers=(8080, 8081))]).up()
    drop("app-a", "tcp dport 8081")
    require(until(lambda: "failing its health check" in mesh.log("a1"), 20), "the server was not missed")
    assert permits_held_after_a_crash(mesh) <= 4


@pytest.mark.parametrize("ending", ["timeout", "restart"])
def test_requests_that_were_given_up_in_a_partition_never_arrive(ending):
    mesh = Mesh(extra="[gateway]\napplication_timeout_s = 2\n" * (ending == "timeout")).up()
    clients = [mesh.client() for _ in range(10)]
    for _ in range(3):  # which leaves connections resting in the workers' pools
        require(tally(together(lambda client: client.ask("/pay?delay=0.1"), clients)) == {"200": 10}, "they were not served")
        time.sleep(0.3)
    cut("app-a")
    before = mesh.local("a1")["cap"]["granted"]
    together(lambda client: client.ask("/given-up", timeout=3), clients)
    require(mesh.local("a1")["cap"]["granted"] > before, "no request was sent")
    if ending == "restart":
        mesh.kill("a1")
        mesh.start("a1")
    heal("app-a")
    assert not until(lambda: any(receipt.path == "/given-up" for receipt in mesh.receipts), 10)
    assert until(lambda: mesh.local("a1")["cap"]["unread"] == 0, 10)


def test_a_gateway_is_not_ready_until_a_new_application_has_passed_a_check():
    mesh = Mesh().up()
    drop("app-a", "tcp dport 8081")
    mesh.services = [Service(servers=(8081,))]
    mesh.init()
    mesh.reload("a1")
    assert mesh.local("a1")["lacks"]


def test_a_reload_with_many_tls_servers_keeps_connections():
    mesh = Mesh().up()
    client = mesh.client()
    require(client.ask().status == 200, "the client was not served")
    mesh.own_applications = True
    mesh.services.append(Service("other", port=81, servers=range(9000, 9300)))
    mesh.extra = '[gateway.service.other]\ntls_name = "app.example"\n'
    mesh.init()
    mesh.reload("a1")
    assert client.ask().status == 200
