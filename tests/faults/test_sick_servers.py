"""A sick server gets no payments, whose errors would be stored, and health checks stay within the cap."""
import collections
import socket
import struct
import threading
import time
from types import SimpleNamespace

import pytest

from rig.application import fullest_second, pay
from rig.client import Pool, tally
from rig.mesh import Mesh, Service
from rig.names import add_server, name_applications
from rig.shell import background, inside, now, paced, require, together, until

CHECKED = '[gateway.service.payments]\nhealth_path = "/healthz"\n'


def failing_with(status):
    return lambda request: (request.read_body(), request.answer(status))


def with_a_sick_server(origins=None, status=500):
    """Origin a's server on 8081 has passed, and now answers everything with that status."""
    mesh = Mesh(origins, services=[Service(servers=(8080, 8081))], extra=CHECKED).up()
    require(until(lambda: len(checks(mesh, 8081)) >= 2, 20), "the server was not checked")
    mesh.application("a", 8081).handle = failing_with(status)
    require(until(lambda: "8081 is failing its health check" in mesh.log("a1"), 20), "the server was not taken out")
    require(until(lambda: mesh.ask(key=f"warm-{now()}").status == 200, 20), "no keyed request is served")
    return mesh


def checks(mesh, port):
    return [one for one in mesh.receipts if (one.origin, one.port, one.path) == ("a", port, "/healthz")]


def paying_during(action, seconds):
    pool = Pool()
    return tally(together(lambda step: step(), [lambda: paced(30, seconds, lambda n: pool.ask(key=f"pay-{n}")),
                                                lambda: (time.sleep(1), action())])[0])


@pytest.mark.parametrize("how, status", [("restart", 500), ("restart", 403), ("reload", 403)])
def test_a_sick_server_stays_out(how, status):
    mesh = with_a_sick_server(status=status)
    answers = paying_during(lambda: mesh.must("restart a1") if how == "restart" else mesh.reload("a1"), 6)
    assert "200" in answers and str(status) not in answers
    assert tally(mesh.pay(f"later-{n}" for n in range(24))) == {"200": 24}


@pytest.mark.parametrize("status", [500, 403])
def test_a_broken_server_that_dns_adds_gets_no_payments(status):
    mesh = Mesh(extra=CHECKED)
    names = name_applications(mesh)["a1"]
    add_server(mesh, "10.0.0.200").handle = failing_with(status)
    mesh.up()
    require(until(lambda: mesh.ask(key=f"warm-{now()}").status == 200, 20), "no keyed request is served")
    assert paying_during(lambda: names.zone["a.internal"].append("10.0.0.200"), 9) == {"200": 270}
    require(any(receipt.origin == "10.0.0.200" for receipt in mesh.receipts), "the name was not followed")


def test_payments_take_a_detour_past_a_sick_server_when_the_healthy_one_stops():
    mesh = with_a_sick_server({"a": ["a1"], "b": ["b1"]})
    clients = [mesh.client_of("a1") for _ in range(30)]
    mesh.application("a", 8080).stop()
    assert tally(paced(10, 3, lambda n: clients[n].ask(key=f"pay-{n}"))) == {"200": 30}


def test_a_payment_is_refused_and_its_key_left_free_when_only_a_sick_server_is_left():
    mesh = with_a_sick_server()
    client = mesh.client_of("a1")
    mesh.application("a", 8080).stop()
    require(until(lambda: mesh.local("a1")["proxy"]["healthy_applications"] == 0, 20), "the server was not missed")
    assert client.ask(key="pay").label == "503 no_application"
    mesh.start_application()
    assert until(lambda: mesh.ask(key="pay").label == "200", 20)


def test_a_reload_remembers_which_server_is_busy():
    mesh = Mesh(services=[Service(), Service("bank", 8583, (2525, 2526), lines='protocol = "tcp"')], extra="[gateway]\nworkers = 1\n")
    mesh.application(port=2526).stop()
    mesh.up()
    old, new = [mesh.client(service=1) for _ in range(20)], [mesh.client(service=1) for _ in range(10)]
    require(until(lambda: ":2526 is failing" in mesh.log("a1"), 20), "the stopped server was not missed")
    require(all(client.ask("/old").status == 200 for client in old), "a link failed")
    mesh.start_application("a", 2526)
    require(until(lambda: "healthy again" in mesh.log("a1"), 20), "the server did not return")
    mesh.reload("a1")
    require(all(client.ask("/new").status == 200 for client in new), "a link failed")
    assert collections.Counter(receipt.port for receipt in mesh.receipts if receipt.path == "/new") == {2526: 10}


@pytest.mark.parametrize("on_ack", [True, False], ids=["count_on_ack", "strict"])
def test_checks_of_a_hung_server_leave_permits_and_stop_no_other_checks(on_ack):
    mesh = Mesh(cap=8, services=[Service(servers=(8080, 8081))], extra=CHECKED + "count_on_ack = true\n" * on_ack).up()
    released = threading.Event()
    mesh.application(port=8081).handle = lambda request: (released.wait(), request.hang_up())
    time.sleep(24)  # enough for a check in every 3 s to fill the cap
    before = len(checks(mesh, 8080))
    assert until(lambda: len(checks(mesh, 8080)) >= before + 2, 10)
    assert until(lambda: mesh.ask().status == 200, 10, 1)
    mesh.application(port=8081).handle = pay
    if not on_ack:
        released.set()
    assert until(lambda: "8081 is healthy again" in mesh.log("a1"), 10)


def record_handshakes(host):
    """A list that grows by each SYN that the host gets. The times are the kernel's, since a busy test accepts late."""
    so_timestamp, so_rcvbufforce, syn, handshakes = 29, 33, 0x02, []
    with inside(host):
        tap = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP)
    tap.setsockopt(socket.SOL_SOCKET, so_timestamp, 1)
    tap.setsockopt(socket.SOL_SOCKET, so_rcvbufforce, 1 << 24)

    def read():
        while True:
            packet, [(_, _, stamp)], _, _ = tap.recvmsg(40, 64)
            seconds, microseconds = struct.unpack("ll", stamp)
            if packet[33] & syn:
                handshakes.append(SimpleNamespace(time=seconds + microseconds / 1e6))
    background(read)
    return handshakes


def test_checks_of_a_passthrough_service_count_against_the_cap():
    """Its cap counts connections, and the checks alone would make 12 a second."""
    mesh = Mesh(cap=30, services=[Service(servers=tuple(range(8080, 8092)), lines='protocol = "tcp"')]).up()
    handshakes = record_handshakes("app-a")
    answers = tally(paced(50, 6, lambda _: mesh.ask(timeout=3)))
    require(len(handshakes) > answers.get("200", 0) > 20, answers)
    assert fullest_second(handshakes) <= 30
