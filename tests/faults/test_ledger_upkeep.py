"""Keys through voters and gateways that come and go."""
import itertools
import signal
import threading
import time

import pytest

from rig.application import pay
from rig.client import request_bytes, tally
from rig.mesh import Mesh
from rig.network import cut, drop, heal, stop_dropping
from rig.open_bug import excused_if
from rig.packaged import PackagedMesh
from rig.shell import background, now, require, sh, together, until


def four_gateways():
    return {"a": ["a1", "a2"], "b": ["b1"], "c": ["c1"]}


def three_origins():
    return {"a": ["a1"], "b": ["b1"], "c": ["c1"]}


def reaches(mesh, gateway):
    answer = mesh.ask(timeout=3)
    return answer.status == 200 and mesh.address[gateway].endswith("." + answer.receipt["peer"])


def test_a_keyed_request_is_refused_within_two_seconds_without_a_majority():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}).up()
    client = mesh.client_of("a1")
    cut("b1")
    cut("c1")
    answer = client.ask(key="pay")
    require(answer.status in (409, 503), answer.label)
    assert answer.took < 2


@pytest.mark.parametrize("pause, gateways_first", [(3, False), (0, True)])
def test_removing_a_gateway_with_reloads_first_refuses_nothing(pause, gateways_first):
    mesh = Mesh(four_gateways(), extra="[gateway]\ndrain_s = 1\n").up()
    answers, over, numbers = [], [], itertools.count()

    def merchant():
        client = mesh.client()
        while not over:
            answers.append(client.ask("/pay?delay=0.05", f"pay-{next(numbers)}"))
            time.sleep(0.05)
    for _ in range(60):
        background(merchant)
    time.sleep(2)
    mesh.origins["a"].remove("a2")
    mesh.init()
    for name in sorted(mesh.nodes(), key=lambda name: gateways_first and name not in mesh.gateways()):
        mesh.reload(name)
        time.sleep(pause)
    mesh.stop("a2")
    time.sleep(3)
    over.append(True)
    assert not tally(answer for answer in list(answers) if answer.status in (409, 503))


@pytest.mark.open_bug("the notice lasts 3 s, since a removal is also how a stolen gateway is shut out")
def test_a_slow_request_keeps_its_outcome_when_its_gateway_is_removed():
    mesh, answers = Mesh(four_gateways()).up(), []
    client = mesh.client_of("a2")
    background(lambda: answers.append(client.ask("/pay?delay=15", "pay", timeout=30)))
    require(until(lambda: mesh.runs("pay"), 10), "the request did not arrive")
    mesh.origins["a"].remove("a2")
    mesh.init()
    together(mesh.reload, mesh.nodes())
    require(until(lambda: answers, 40), "the request did not end")
    is_replayed = until(lambda: mesh.ask("/pay?delay=15", "pay").label == "200 replay", 5)
    with excused_if(not is_replayed and until(lambda: mesh.ask("/pay?delay=15", "pay").label == "409 key_outcome_lost", 30)):
        assert is_replayed
    assert mesh.runs("pay") == 1


@pytest.mark.open_bug("the file that makes the new gateway a voter also shuts out the only one that has the keys")
def test_the_only_gateway_may_be_replaced_in_one_edit():
    mesh = Mesh().up()
    require(mesh.ask(key="old").status == 200, "the payment failed")
    mesh.origins["a"] = ["a2"]
    mesh.init()
    mesh.start("a2")
    require(until(lambda: mesh.local("a2"), 20), "a2 did not start")
    mesh.reload()
    is_served = until(lambda: mesh.ask(key="new", timeout=2).status == 200, 20)
    with excused_if(mesh.ask(key="old").label in ("503 ledger_unavailable", "refused")):
        assert is_served
    assert mesh.runs("old") == 1


def test_a_gateway_takes_clients_again_once_a_wrong_file_is_put_right():
    mesh = Mesh().up()
    sh("cp -r etc-c-1 earlier")
    mesh.origins["b"] = ["b1"]
    mesh.init()
    mesh.reload("c-1", "a1", "s1")
    mesh.start("b1")
    mesh.await_ready()
    require(until(lambda: reaches(mesh, "b1"), 20), "b1 got no client")
    sh("cp earlier/* etc-c-1")
    require(mesh.on("c-1", "reload").code == 0, "the earlier file was refused")
    mesh.reload("c-1")
    time.sleep(2)
    assert until(lambda: reaches(mesh, "b1"), 30)


def test_a_gateway_without_a_seat_gets_clients_when_no_service_uses_the_ledger():
    mesh = Mesh(three_origins(), extra="[gateway]\ndrain_s = 1\n[gateway.service.payments]\nledger = false\n").up()
    mesh.must("ledger retire a")
    require(until(lambda: mesh.local("a1").get("ledger", {}).get("voter") == "no seat", 30), "a1 kept its seat")
    mesh.restart("a1")
    mesh.await_ready()
    assert until(lambda: reaches(mesh, "a1"), 20)


def test_a_reload_that_fails_on_the_file_system_blocks_no_later_one():
    mesh = Mesh().up()
    sh("ln -sf loop etc-s1/slots.txt; ln -s slots.txt etc-s1/loop")
    code, text = mesh.on("s1", "reload")
    assert code == 1 and "slots.txt" in text
    sh("rm etc-s1/slots.txt")
    mesh.reload("s1")


@pytest.mark.sleeps
def test_a_voter_that_returns_late_brings_no_old_claims_back():
    mesh = Mesh(three_origins(), extra="[ledger]\nretention_s = 300\n[gateway]\ndrain_s = 1\n").up()
    clients = {f"pay-{gateway}-{n}": mesh.client_of(gateway) for gateway in ("a1", "b1") for n in range(5)}
    background(lambda: (time.sleep(1), mesh.kill("c1")))
    first = together(lambda key: clients[key].ask_once("/pay?delay=2", key), clients)
    require(tally(first) == {"200": 10}, tally(first))
    answered = now()
    time.sleep(6)
    mesh.restart("b1")
    time.sleep(answered + 308 - now())
    mesh.start("c1")
    mesh.await_ready()
    time.sleep(16)
    assert not [key for key in clients if mesh.ctl(f"ledger show {key}").text.startswith(("lost", "running"))]


@pytest.mark.sleeps
def test_a_payment_that_followed_a_redirect_is_kept_for_a_whole_retention():
    mesh = Mesh(extra="[ledger]\nretention_s = 300\n").up()
    require(all(mesh.ask("/old?status=307", key).status == 307 for key in ("pay", "cut", "alone")), "no redirects came")
    time.sleep(45)
    mesh.handle_with(lambda request: (time.sleep(10 if request.key == "cut" else 0), pay(request)))
    background(mesh.ask, "/pay", "cut")
    require(until(lambda: mesh.runs("cut") == 2, 10), "the follower was not sent")
    time.sleep(1)
    mesh.kill("a1")
    mesh.start("a1")
    mesh.await_service()
    require(mesh.ask(key="pay").status == 200, "the payment failed")
    time.sleep(240)
    require(until(lambda: mesh.ctl("ledger show alone").text.startswith("unused"), 60, 1), "the redirects did not expire")
    assert mesh.ask(key="pay").label == "200 replay"
    assert mesh.ask(key="cut", timeout=20).label == "409 key_outcome_lost"


@pytest.mark.several_shards
def test_answers_outlive_a_stop_during_a_short_partition():
    mesh, may_answer = Mesh(four_gateways()).up(), threading.Event()
    clients = {f"pay-{n}": mesh.client_of("a1") for n in range(5)}
    mesh.handle_with(lambda request: (request.key and may_answer.wait(), pay(request)))

    def stop_and_lose_touch():
        until(lambda: all(map(mesh.runs, clients)), 20)
        mesh.processes["a1"].terminate()
        until(lambda: mesh.local("a1").get("ledger", {}).get("ranges") == 0, 10)
        time.sleep(1)
        drop("a1", "ip daddr { %s }" % ", ".join(mesh.address[name] for name in ("a2", "b1", "c1", "c-1")), "output")
        may_answer.set()
        time.sleep(6)
        stop_dropping("a1")
    background(stop_and_lose_touch)
    answers = together(lambda key: clients[key].ask_once("/pay", key, timeout=40), clients)
    require(tally(answers) == {"200": 5}, tally(answers))
    require(mesh.processes["a1"].wait(90) == 0, "a1 did not stop cleanly")
    assert until(lambda: tally(mesh.pay(clients)) == {"200 replay": 5}, 20)


def queue_behind_slow_requests(mesh, clients):
    """Returns the keys of pipelined requests that are claimed, but not sent."""
    waiting = []
    for n, client in enumerate(clients):
        keys = [f"pay-{n}-{place}" for place in range(5)]
        client.sock.sendall(request_bytes("/pay?delay=30", f"slow-{n}") + b"".join(request_bytes(key=key) for key in keys))
        waiting += keys
    time.sleep(0.5)
    return waiting


def assert_freed(mesh, keys):
    mesh.await_service()
    time.sleep(3)
    require(not any(map(mesh.runs, keys)), "a waiting request was sent")
    answers = tally(mesh.pay(keys))
    with excused_if(set(answers) <= {"200", "409 key_outcome_lost"}):
        assert answers == {"200": len(keys)}
    assert sum(map(mesh.runs, keys)) == answers.get("200", 0)


@pytest.mark.several_shards
def test_unsent_keys_are_freed_after_two_restarts():
    mesh = Mesh(four_gateways()).up()
    waiting = queue_behind_slow_requests(mesh, [mesh.client_of("a1") for _ in range(4)])
    mesh.kill("a1")
    cut("a1")
    mesh.start("a1")
    time.sleep(2)
    mesh.kill("a1")
    heal("a1")
    mesh.start("a1")
    assert_freed(mesh, waiting)


def test_unsent_keys_are_freed_after_systemctl_stop():
    with PackagedMesh(four_gateways(), packaged=["a1"]) as mesh:
        mesh.up()
        clients, pid = [mesh.client_of("a1") for _ in range(4)], mesh.show("a1", "MainPID")
        mesh.must_shell("a1", "systemctl --no-block stop seawall-gateway; sleep 1")
        waiting = queue_behind_slow_requests(mesh, clients)
        mesh.must_shell("a1", f"kill {pid}; sleep 3")
        mesh.start("a1")
        assert_freed(mesh, waiting)


@pytest.mark.parametrize("reboots", [False, pytest.param(True, marks=pytest.mark.open_bug("after a reboot, nothing shows that a disk is not old"))])
def test_keys_are_served_once_a_majority_of_origins_is_back(reboots):
    mesh = Mesh({"a": ["a1", "a2"], "b": ["b1", "b2"], "c": ["c1", "c2"]}).up()
    client = mesh.client_of("c1")
    mesh.kill("a1", "b1")
    time.sleep(5)
    if reboots:
        sh("rm -r /run/b1")
    mesh.start("b1")
    time.sleep(15)
    answers = tally(client.ask(key=f"pay-{n}") for n in range(12))
    with excused_if(set(answers) <= {"200", "503 ledger_unavailable"}):
        assert answers == {"200": 12}
    assert sum(mesh.runs(f"pay-{n}") for n in range(12)) == answers.get("200", 0)


def test_a_voter_on_a_snapshot_does_not_stand_in_for_one_that_stopped_with_it():
    mesh = Mesh(three_origins()).up()
    client = mesh.client_of("a1")
    mesh.signal_all("b1", signal.SIGSTOP)
    sh("cp -a state-b1 snapshot")
    mesh.signal_all("b1", signal.SIGCONT)
    mesh.await_ready()
    mesh.kill("c-1")  # so that the voters stay as they are
    cut("c1")
    require(until(lambda: client.ask(key="pay").status == 200, 20), "the payment failed")
    mesh.kill("a1", "b1")
    require(until(lambda: not mesh.pids("b1"), 10), "b1 lives on")
    sh("rm -r state-b1; mv snapshot state-b1")
    heal("c1")
    mesh.start("b1", "c-1")
    assert until(lambda: "known only to a1" in mesh.ctl("ledger status").text, 40)
    mesh.start("a1")
    assert until(lambda: mesh.ask(key="pay").label in ("200 replay", "409 key_outcome_lost"), 40)
    assert mesh.runs("pay") == 1


@pytest.mark.open_bug("without the runtime directory, a gateway cannot tell which claims it never sent")
def test_unsent_keys_are_freed_after_a_power_cut():
    mesh = Mesh(four_gateways()).up()
    waiting = queue_behind_slow_requests(mesh, [mesh.client_of("a1") for _ in range(4)])
    mesh.kill("a1")
    require(until(lambda: not mesh.pids("a1"), 10), "a1 lives on")
    sh("rm -r /run/a1")
    mesh.start("a1")
    assert_freed(mesh, waiting)
