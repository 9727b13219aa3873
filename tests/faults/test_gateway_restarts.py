"""`seawall restart GATEWAY` keeps clients' connections, and a killed supervisor's shards finish their requests."""
import itertools
import os
import re
import shutil
import signal
import socket
import ssl
import threading
import time
from pathlib import Path

import pytest
from test_open_connections import WEBSOCKET

from rig.application import fullest_second, pay
from rig.certificates import certificate
from rig.client import request_bytes, tally
from rig.mesh import Mesh, Service
from rig.network import drop, stop_dropping
from rig.open_bug import excused_if
from rig.packaged import PackagedMesh
from rig.shell import background, inside, require, together, until

THREE = {"a": ["a1"], "b": ["b1"], "c": ["c1"]}


def run_of(mesh):
    return mesh.local("a1").get("restart", {}).get("run")


def await_log(mesh, words):
    require(until(lambda: words in mesh.log("a1"), 40, 0.01), f"a1 never said: {words}")


def while_restarting(mesh, actions, times=1):
    """Repeats each action on a thread of its own, from before the restarts until after them. Returns all results."""
    is_over = threading.Event()

    def restart():
        try:
            for _ in range(times):
                mesh.must("restart a1")
        finally:
            is_over.set()
        return []

    def repeat(action):
        results = []
        while not is_over.is_set():
            results.append(action())
        return results + [action()]
    return sum(together(lambda action: repeat(action) if action else restart(), [None, *actions]), [])


@pytest.mark.several_shards
@pytest.mark.both_tcps
def test_payments_go_on_over_the_same_connections_and_run_once():
    mesh, keys = Mesh(THREE, services=[Service(port=443, tls="tls")], cap=200).up(), itertools.count()
    clients = [mesh.client_of("a1") for _ in range(24)]
    sockets, before = [client.sock for client in clients], (run_of(mesh), mesh.workers("a1"))

    def payer(ask, size):
        return lambda: time.sleep(0.2) or (key := f"k{next(keys)}", ask(f"/pay?delay=0.05&size={size}", key, timeout=30))
    payers = [payer(client.ask, 40000 * (n % 4 == 0)) for n, client in enumerate(clients[4:])]
    answers = dict(while_restarting(mesh, payers + [payer(mesh.ask, 0)], times=2))
    assert tally(answers.values()) == {"200": len(answers)}
    assert tally(client.ask() for client in clients) == {"200": len(clients)}
    assert [client.sock for client in clients] == sockets
    assert {mesh.runs(key) for key in answers} == {1}
    assert fullest_second([receipt for receipt in mesh.receipts if receipt.origin == "a"]) <= 200
    short = [key for key, answer in answers.items() if len(answer.body) < 1000]
    assert [answer.body for answer in mesh.pay(short, "/pay?delay=0.05&size=0")] == [answers[key].body for key in short]
    assert run_of(mesh) != before[0] and not set(mesh.workers("a1")) & set(before[1])


@pytest.mark.both_tcps
def test_connections_are_kept_in_whatever_state_they_rest():
    certificate("merchant")
    mesh = Mesh(services=[Service(port=443, tls="tls", lines=f'client_ca = "{Path("merchant.pem").resolve()}"')])
    mesh.init()
    mesh.router.start()
    mesh.start(*mesh.nodes())
    mesh.await_ready()
    require(until(lambda: mesh.client(identity="merchant").ask_once(timeout=2).status == 200, 40), "no service")
    unused, old, deaf, silent = (mesh.client(identity="merchant") for _ in range(4))
    unused.connect()
    old.tls.maximum_version = ssl.TLSVersion.TLSv1_2
    require(old.ask(key="first").status == 200 and deaf.ask().status == 200, "a request failed")
    context, silent.tls = silent.tls, None
    silent.connect()
    drop("client", f"{'ip6' if ':' in deaf.source else 'ip'} daddr {deaf.source}")
    deaf.sock.sendall(request_bytes(key="unheard"))
    require(until(lambda: mesh.runs("unheard"), 10), "the request did not run")

    mesh.must("restart a1")
    stop_dropping("client")
    assert deaf.sock.recv(4096).startswith(b"HTTP/1.1 200") and mesh.runs("unheard") == 1
    silent.sock = context.wrap_socket(silent.sock, server_hostname="pay.example")
    assert [client.ask(key="first").label for client in (unused, old, silent)] == ["200 replay"] * 3


@pytest.mark.several_shards
@pytest.mark.both_tcps
def test_passthrough_links_lose_no_byte():
    mesh, accepted = Mesh(services=[Service(), Service("link", 7000, (7001,), lines='protocol = "tcp"')], own_applications=True), []
    mesh.start_application()
    with inside("app-a"):
        listener = socket.create_server(("", 7001))

    def echo(peer):
        while data := peer.recv(65536):
            accepted.append(peer)
            peer.sendall(data)
    background(lambda: [background(echo, listener.accept()[0]) for _ in itertools.count()])
    mesh.up()

    def talker(size):
        link = mesh.client(service=1).connect(30)
        reader = link.makefile("rb")
        return lambda: time.sleep(0.02) or link.sendall(sent := os.urandom(size)) or reader.read(size) == sent
    assert all(while_restarting(mesh, [talker(size) for size in (1, 100, 5000, 200_000) * 2], times=2))
    assert len(set(accepted)) == 8


def test_with_no_other_origin_requests_wait_for_the_new_process_and_none_is_refused():
    mesh = Mesh().up()
    clients = [mesh.client_of("a1") for _ in range(4)]
    answers = while_restarting(mesh, [lambda client=client: time.sleep(0.01) or client.ask(timeout=30) for client in clients])
    assert tally(answers) == {"200": len(answers)}


def test_a_service_that_was_down_already_does_not_hold_up_the_others():
    mesh = Mesh(services=[Service(), Service("dead", 81, (8099,))], own_applications=True)
    mesh.start_application()
    mesh.init()
    mesh.router.start()
    mesh.start(*mesh.nodes())
    require(until(lambda: mesh.ask(timeout=2).status == 200, 40), "no service")
    mesh.processes["a1"].send_signal(signal.SIGUSR2)
    await_log(mesh, "serving the inherited")
    assert float(re.search(r"inherited connections after (\S+) s", mesh.log("a1"))[1]) < 8


def test_a_restart_gives_up_if_the_controller_has_just_died():
    mesh = Mesh().up()
    mesh.kill("c-1")
    time.sleep(3)  # too long for a last word, and too short to rule out an election
    mesh.processes["a1"].send_signal(signal.SIGUSR2)
    assert until(lambda: "not restarting: no controller leads" in mesh.log("a1"), 90)
    assert until(lambda: mesh.ask().status == 200, 30)


def test_connections_follow_a_new_number_of_shards():
    mesh = Mesh(extra="[gateway]\nworkers = 1\n").up()
    clients = [mesh.client_of("a1") for _ in range(20)]
    mesh.extra = "[gateway]\nworkers = 5\n"
    mesh.init()
    mesh.reload()
    mesh.must("restart a1")
    assert len(mesh.workers("a1")) == 5 and tally(client.ask() for client in clients) == {"200": 20}


def test_a_slow_request_is_waited_for_while_others_are_served():
    mesh, slow = Mesh().up(), []
    idle, busy = mesh.client_of("a1"), mesh.client_of("a1")
    background(lambda: slow.append(mesh.ask("/pay?delay=8", "slow", timeout=30)))
    require(until(lambda: mesh.runs("slow"), 10), "the request did not run")
    mesh.processes["a1"].send_signal(signal.SIGUSR2)
    time.sleep(3)
    assert busy.ask().status == 200 and not slow
    await_log(mesh, "serving the inherited")
    assert tally(slow) == {"200": 1} and idle.ask("/pay?delay=8", "slow").label == "200 replay"


def test_an_endless_answer_is_reset_and_holds_nothing_up():
    mesh = Mesh().up()

    def stream(request):
        request.answer(200, None, {"Content-Type": "text/event-stream"})
        request.chunk(b"data: 1\n\n")
        time.sleep(60)
    link = mesh.client().connect(20)
    with mesh.handling_with(stream):
        link.sendall(request_bytes("/events", method="GET", body=b""))
        require(link.recv(4096), "the stream did not begin")
    mesh.must("restart a1")
    with pytest.raises(ConnectionResetError):
        link.makefile("rb").read()


@pytest.mark.several_shards
@pytest.mark.both_tcps
def test_websockets_lose_no_message_and_still_hide_addresses():
    mesh = Mesh(services=[Service(port=443, tls="tls")]).up()
    secret, opened = mesh.address["app-a"].encode(), []

    def echo(request):
        """Answers each number with a message in two frames, which part the address between them."""
        if not request.headers["Upgrade"]:
            return request.answer()
        opened.append(request)
        request.wfile.write(b"HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
        while frame := request.rfile.read(14):
            request.wfile.write(b"\x01\x0d" + frame[6:] + b" " + secret[:4])
            time.sleep(0.02)
            request.wfile.write(bytes([0x80, len(secret) - 4]) + secret[4:])

    def talker(pause):
        link, numbers = mesh.client().connect(30), itertools.count()
        link.sendall(request_bytes("/socket", body=b"", method="GET", headers=WEBSOCKET))
        require(b" 101 " in link.recv(4096), "the WebSocket did not open")
        reader = link.makefile("rb")

        def talk():
            time.sleep(pause)
            link.sendall(b"\x81\x88\0\0\0\0" + (number := b"n%06dx" % next(numbers)))
            frames = reader.read(13 + len(secret))
            return frames[2:10] == number and secret not in frames[2:15] + frames[17:]
        return talk
    with mesh.handling_with(echo):
        assert all(while_restarting(mesh, [talker(pause) for pause in (0, 0, 0.01, 0.1, 5)], times=2))
    assert len(opened) == 5


def test_a_program_that_cannot_start_costs_nothing():
    mesh = Mesh()
    good, mesh.program = mesh.program, Path(shutil.copy(mesh.program, "seawall")).resolve()
    client, before = mesh.up().client_of("a1"), run_of(mesh)
    installed, mesh.program = mesh.program, good
    installed.unlink()
    installed.write_text("#!/bin/sh\necho a library is missing; exit 127\n")
    installed.chmod(0o755)
    code, said = mesh.ctl("restart a1")
    assert code != 0 and "a library is missing" in said
    assert client.ask().status == 200 and run_of(mesh) == before


def test_a_shard_that_dies_after_a_restart_does_not_get_its_connections_twice():
    mesh = Mesh(extra="[gateway]\nworkers = 1\n").up()
    client = mesh.client_of("a1")
    mesh.must("restart a1")
    for shard in mesh.workers("a1"):
        os.kill(shard, signal.SIGKILL)
    assert client.ask().label == "reset"


def test_clients_are_reset_at_once_when_a_dead_successor_is_started_again():
    mesh = Mesh().up()
    client = mesh.client_of("a1")
    mesh.processes["a1"].send_signal(signal.SIGUSR2)
    require(until(lambda: "others will be reset" in mesh.log("a1"), 30, 0.01), "nothing was handed over")
    mesh.kill("a1")
    mesh.start("a1")
    mesh.await_service()
    answer = client.ask(key="late", timeout=5)
    assert answer.label == "reset" and mesh.runs("late") == 0


@pytest.mark.open_bug("sites wait 30 s for a successor, since they cannot tell a slow one from a dead one")
def test_clients_are_reset_if_the_successor_dies():
    mesh = Mesh(THREE).up()
    client = mesh.client_of("a1")
    mesh.processes["a1"].send_signal(signal.SIGUSR2)
    await_log(mesh, "others will be reset")
    mesh.kill("a1")
    answer = client.ask(key="late", timeout=60)
    assert answer.label == "reset" and mesh.runs("late") == 0
    with excused_if(answer.took <= 61):  # at TCP's first retransmission after that wait
        assert answer.took <= 5


@pytest.mark.parametrize("moment", ["handing over to", "others will be reset"], ids=["early", "late"])
def test_a_stop_during_a_restart_drains(moment):
    mesh = Mesh(THREE).up()
    client, gateway = mesh.client_of("a1"), mesh.processes["a1"]
    gateway.send_signal(signal.SIGUSR2)
    await_log(mesh, moment)
    gateway.terminate()
    assert client.ask(timeout=30).status == 200
    client.close()
    assert gateway.wait(60) == 0


@pytest.mark.several_shards
def test_requests_in_flight_outlive_a_killed_supervisor():
    mesh, keys = Mesh(THREE).up(), [f"k{n}" for n in range(8)]
    clients, answers = [mesh.client_of("a1") for _ in keys], []
    shards = mesh.workers("a1")
    background(lambda: answers.extend(together(lambda n: clients[n].ask("/pay?delay=2", keys[n]), range(len(keys)))))
    require(until(lambda: all(map(mesh.runs, keys)), 10, 0.01), "the requests did not run")
    mesh.processes["a1"].kill()
    mesh.start("a1")
    assert tally(until(lambda: answers, 20)) == {"200": len(keys)}
    mesh.await_service()
    assert [answer.body for answer in mesh.pay(keys, "/pay?delay=2")] == [answer.body for answer in answers]
    assert {mesh.runs(key) for key in keys} == {1} and not set(shards) & set(mesh.pids("a1"))


def test_a_stopped_shard_with_an_endless_wait_does_not_keep_a_killed_gateway_from_starting():
    mesh = Mesh().up()
    mesh.client().connect().sendall(request_bytes("/pay?delay=50"))
    require(until(lambda: any(receipt.path == "/pay" for receipt in mesh.receipts), 10), "the request did not run")
    mesh.signal_all("a1", signal.SIGSTOP)
    mesh.processes["a1"].kill()
    mesh.start("a1")
    assert until(lambda: mesh.ask(timeout=2).status == 200, 35)


def test_a_killed_supervisors_shard_repeats_a_last_response_that_was_lost():
    def answer_into_the_void(request):
        if request.path != "/last":
            return pay(request)
        drop("a1", f"ip daddr {mesh.address['s1']}", "output")
        mesh.processes["a1"].kill()
        pay(request)
        time.sleep(0.1)
        stop_dropping("a1")
    mesh = Mesh().up()
    client = mesh.client_of("a1")
    mesh.handle_with(answer_into_the_void)
    assert client.ask("/last").label == "200"


def test_both_hold_under_systemd():
    with PackagedMesh(packaged=["a1"]) as mesh:
        client, answers = mesh.up().client_of("a1"), []
        mesh.must_shell("a1", "dpkg -i seawall.deb")
        mesh.must("restart a1")
        assert "deleted" not in mesh.must_shell("a1", f"readlink /proc/{mesh.show('a1', 'MainPID')}/exe")
        assert mesh.show("a1", "NRestarts") == "0"
        background(lambda: answers.append(client.ask("/slow?delay=2")))
        assert until(lambda: any(receipt.path == "/slow" for receipt in mesh.receipts), 10, 0.01)
        mesh.must_shell("a1", "systemctl kill --kill-who=main -s KILL seawall-gateway")
        assert tally(until(lambda: answers, 20)) == {"200": 1}
        mesh.await_service()
