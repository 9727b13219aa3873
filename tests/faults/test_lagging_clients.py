"""A client that is behind keeps its connection for as long as it takes bytes, and one that takes none holds nothing up."""
import contextlib
import itertools
import socket
import threading
import time

import pytest
from test_open_connections import WEBSOCKET
from test_slow_clients import read_steadily

from rig.application import pay
from rig.client import request_bytes, tally
from rig.mesh import Mesh, Service
from rig.network import link
from rig.shell import background, inside, paced, require, spawn, together, until


def message(number):
    return b"\x81\x7e\x03\xe4" + b"n%0994dx" % number


def serve_link(peer):
    """Echoes. "bye" has it close afterwards, and "get N" asks for N bytes."""
    with peer, contextlib.suppress(OSError):
        while data := peer.recv(100):
            peer.sendall(b"r" * int(data[4:]) if data.startswith(b"get ") else data)
            if data == b"bye":
                return


def serve_websocket(request):
    """Sends ?backlog=N messages at once, and then one for each ping."""
    if not request.headers["Upgrade"]:
        return pay(request)
    request.wfile.write(b"HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
    request.wfile.write(b"".join(map(message, range(int(request.query["backlog"])))))
    while request.rfile.read(10):
        request.wfile.write(b"\x81\x04pong")
    request.hang_up()


def start(**settings):
    mesh = Mesh(services=[Service(), Service("link", 7000, (7001,), lines='protocol = "tcp"')], own_applications=True, **settings)
    mesh.start_application()
    mesh.handle_with(serve_websocket)
    with inside("app-a"):
        listener = socket.create_server(("", 7001))
    background(lambda: [background(serve_link, listener.accept()[0]) for _ in itertools.count()])
    return mesh.up()


def open_websocket(mesh, backlog=0):
    sock, head = mesh.client().connect(60), b""
    sock.sendall(request_bytes(f"/socket?backlog={backlog}", body=b"", method="GET", headers=WEBSOCKET))
    while not head.endswith(b"\r\n\r\n"):
        head += require(sock.recv(1), "the WebSocket did not open")
    return sock


def answer_to(sock, words):
    with contextlib.suppress(OSError):
        sock.sendall(words)
        return sock.recv(100)


def is_ponged(websocket):
    return answer_to(websocket, b"\x81\x84\0\0\0\0ping") == b"\x81\x04pong"


def begin_restart(mesh):
    return spawn("restart", f"{mesh.program} --config profiles/admin restart a1")


def test_a_half_closed_link_does_not_hold_up_a_restart():
    mesh = start()
    pooled = mesh.client(service=1).connect()
    require(answer_to(pooled, b"bye") == b"bye", "the link did not work")
    restart = begin_restart(mesh)
    answers = paced(5, 20, lambda n: mesh.ask(timeout=5))
    assert restart.poll() == 0 and sum(answer.status != 200 for answer in answers) < 5 * 7, tally(answers)


@pytest.mark.both_tcps
def test_a_restart_keeps_a_websocket_whose_client_stays_behind():
    mesh, read = start(), b""
    websocket = open_websocket(mesh, backlog=40_000)
    restart, reader = begin_restart(mesh), websocket.makefile("rb")
    while restart.poll() is None and len(read) < 30_000_000:
        read += reader.read(50_000)
        time.sleep(0.05)
    assert restart.poll() == 0
    is_whole = read + reader.read(40_000_000 - len(read)) == b"".join(map(message, range(40_000)))
    assert is_whole and is_ponged(websocket)


@pytest.mark.slow
def test_clients_that_read_nothing_do_not_hold_up_a_restart():
    mesh = start()
    http, passthrough, websocket = mesh.client(), mesh.client(service=1), open_websocket(mesh, backlog=300)
    http.connect().sendall(request_bytes("/pay?size=300000"))
    passthrough.connect().sendall(b"get 20000000")
    time.sleep(1)
    restart = begin_restart(mesh)
    assert tally(paced(1, 60, lambda n: mesh.ask())) == {"200": 60}
    assert restart.wait(50) == 0
    websocket.close()


@pytest.mark.slow
def test_a_client_that_reads_none_of_a_response_that_fits_the_socket_is_reset():
    client = Mesh().up().client()
    client.connect().sendall(request_bytes("/pay?size=300000"))
    assert not until(client.was_closed, 70, 1)
    assert until(client.was_closed, 30, 1)


@pytest.mark.parametrize("settings", ["[gateway]\ndrain_s = 1\napplication_timeout_s = 3\n", "[gateway.service.link]\nidle_timeout_s = 8\n"],
                         ids=["drain", "idle_timeout"])
def test_a_link_whose_client_still_reads_is_not_taken_for_a_silent_one(settings):
    mesh = start(extra=settings)
    client = mesh.client(service=1)
    client.connect(20).setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    client.sock.sendall(b"get 30000000")
    quick_part = 29_300_000
    while quick_part:
        quick_part -= len(require(client.sock.recv(min(quick_part, 65536)), "the download ended early"))
    if "drain_s" in settings:
        mesh.processes["a1"].terminate()
    assert read_steadily(client, 28_000, 60) == 700_000


def test_links_and_websockets_are_not_closed_as_idle_while_a_dead_sites_routes_move():
    mesh = start(sites={"s1": [link(1)], "s2": [link(2)]}, extra="[gateway]\nidle_timeout_s = 10\n")
    mesh.router.force_route(1)
    websocket, passthrough = open_websocket(mesh), mesh.client(service=1).connect(60)
    talks = [lambda: is_ponged(websocket), lambda: answer_to(passthrough, b"ok") == b"ok"]
    require(all(talk() for talk in talks), "a connection did not work")
    mesh.kill("s1")
    threading.Timer(15, mesh.router.force_route, [2]).start()
    assert together(lambda talk: talk(), talks) == [True, True]
