"""One source cannot take what a gateway has for all."""
import contextlib
import time

import pytest

from rig.client import request_bytes, tally
from rig.mesh import Mesh, Service
from rig.shell import background, require, until
from test_open_connections import WEBSOCKET, serve_streams

HOG = "100.64.1.1"
LIVE = {"X-Accel-Buffering": "no"}


def hold(mesh, count, first_bytes, source=HOG):
    clients = [mesh.client(source) for _ in range(count)]
    for client in clients:
        with contextlib.suppress(OSError):
            client.connect(0.05).settimeout(5)
            client.sock.sendall(first_bytes)
        time.sleep(0.005)
    return clients


@pytest.mark.parametrize("first_bytes", [b"POST /pay HTTP/1.1\r\n", request_bytes() * 3, request_bytes("/pay?size=1000000")],
                         ids=["half_a_request", "used_again", "unread_answer"])
def test_one_source_cannot_take_every_socket(first_bytes):
    mesh = Mesh(extra="[gateway]\nmax_connections = 200\n").up()
    clients = hold(mesh, 260, first_bytes)
    require(sum(client.sock is not None for client in clients) > 160, "the gateway did not fill")
    time.sleep(3)
    assert tally(mesh.ask(timeout=3) for _ in range(10)) == {"200": 10}


def test_idle_bots_go_before_any_connection_that_is_in_use():
    mesh = Mesh(services=[Service(port=443, tls="tls")], extra="[gateway]\nmax_connections = 200\n").up()
    bots = [mesh.client() for _ in range(120)]
    for bot in bots:
        bot.connect()
    time.sleep(5)
    clients = [mesh.client() for _ in range(120)]
    assert tally(time.sleep(0.1) or client.ask(timeout=3) for client in clients) == {"200": 120}
    assert not any(client.was_closed() for client in clients)


def test_one_source_cannot_take_all_memory_for_bodies():
    mesh = Mesh(extra="[gateway]\nworkers = 1\n").up()
    clients = hold(mesh, 1200, request_bytes(body=b"x" * 260_000)[:250_000])
    require(until(lambda: mesh.metrics("a1")['proxy_refusals_total{reason="gateway_busy"}'] > 0, 10), "the memory did not run out")
    assert tally(mesh.ask(key=f"k{n}", body=b"x" * 250_000) for n in range(10)) == {"200": 10}
    assert clients


def test_a_source_that_has_taken_its_memory_cannot_hold_more_in_unfinished_heads():
    mesh = Mesh(extra="[gateway]\nworkers = 1\n").up()
    bodies = hold(mesh, 1200, request_bytes(body=b"x" * 260_000)[:250_000])
    require(until(lambda: mesh.metrics("a1")['proxy_refusals_total{reason="gateway_busy"}'] > 0, 10), "the memory did not run out")
    heads = hold(mesh, 800, b"POST /pay HTTP/1.1\r\nPadding: " + b"x" * 30_000)  # small bodies would be refused from 16 MiB
    assert mesh.ask().status == 200
    assert bodies and until(lambda: any(client.sock and client.was_closed() for client in heads), 2)


def test_one_source_cannot_take_every_websocket():
    mesh = Mesh(extra="[gateway]\nworkers = 1\nmax_connections = 800\n")
    mesh.program = f"prlimit --nofile=464 {mesh.program}"  # one shard, with 200 connections to applications
    mesh.up().handle_with(serve_streams)
    upgrade = request_bytes("/socket", body=b"", method="GET", headers=WEBSOCKET)
    clients = hold(mesh, 130, upgrade)
    require(b" 503 " in clients[-1].sock.recv(4096), "there was room for all")
    other = mesh.client().connect()
    other.sendall(upgrade)
    assert other.recv(4096).startswith(b"HTTP/1.1 101 ")


def test_a_partner_keeps_its_connections_when_the_gateway_fills():
    mesh = Mesh(extra=f'[gateway]\nmax_connections = 100\npartners = ["{HOG}/32"]\n').up()
    pool = [mesh.client(HOG) for _ in range(20)]
    others = [mesh.client(f"100.64.2.{n // 4 + 1}") for n in range(77)]
    for client in pool + others:
        client.ask()
    require(until(lambda: any(client.sock and client.was_closed() for client in pool + others), 5), "nobody was evicted")
    assert not any(client.was_closed() for client in pool)


def test_a_small_pool_finishes_its_uploads_when_it_is_evicted():
    mesh, answers = Mesh(extra="[gateway]\nmax_connections = 200\n").up(), []
    others = [mesh.client() for _ in range(188)]
    require(tally(client.ask() for client in others[4:]) == {"200": 184}, "the gateway did not fill")

    def upload(key):
        parts = (time.sleep(0.5) or b"x" * 5000 for _ in range(16))
        answers.append(mesh.client(HOG).ask(key=key, body=parts, headers={"Content-Length": "80000"}))
    for key in "abcd":
        background(upload, key)
    time.sleep(1)
    for client in others[:4]:
        client.ask()
    require(until(lambda: len(answers) == 4, 30), "the uploads did not end")
    assert tally(answers) == {"200": 4}
    require(any(answer.headers["Connection"] == "close" for answer in answers), "nobody was evicted")


def test_a_large_pool_finishes_its_uploads_when_it_is_evicted():
    mesh, answers = Mesh(extra="[gateway]\nmax_connections = 200\n").up(), []
    others = [mesh.client() for _ in range(152)]
    require(tally(client.ask() for client in others[4:]) == {"200": 148}, "the gateway did not fill")

    def upload(key):
        parts = (time.sleep(0.5) or b"x" * 500 for _ in range(16))
        answers.append(mesh.client(HOG).ask(key=key, body=parts, headers={"Content-Length": "8000"}))
    for n in range(40):
        background(upload, f"pay-{n}")
    require(until(lambda: mesh.metrics("a1")["proxy_connections"] >= 188, 5), "the uploads did not begin")
    for client in others[:4]:
        client.ask()
    require(until(lambda: len(answers) == 40, 30), "the uploads did not end")
    assert tally(answers) == {"200": 40}
    require(any(answer.headers["Connection"] == "close" for answer in answers), "nobody was evicted")


@pytest.mark.several_shards
def test_many_small_sources_cannot_take_every_socket():
    mesh = Mesh(extra="[gateway]\nmax_connections = 200\n").up()
    clients = [client for n in range(13) for client in hold(mesh, 20, b"POST /pay HTTP/1.1\r\n", f"100.64.{n}.1")]
    require(sum(client.sock is not None for client in clients) > 160, "the gateway did not fill")
    time.sleep(3)
    assert tally(mesh.ask(timeout=3) for _ in range(10)) == {"200": 10}


def leave_answers_unread(mesh):
    """Until HOG is refused. Returns its connections, or None if it never is."""
    answer = b"x" * 30_000_000
    mesh.handle_with(lambda request: request.read_body() and request.answer(body=answer if request.path == "/long" else b"", headers=LIVE))

    def is_refused():
        clients.append(mesh.client(HOG).connect())
        clients[-1].sendall(request_bytes("/long"))
        answer = clients[-1].makefile("rb")
        return b" 503 " in answer.readline() or not answer.read(1_000_000)  # which widens its socket
    clients = []
    return clients if any(is_refused() for _ in range(600)) else None


@pytest.mark.several_shards
def test_a_source_with_unread_downloads_may_still_pay():
    mesh = Mesh(extra="[gateway]\nworkers = 1\n").up()
    clients = leave_answers_unread(mesh)
    require(clients, "no download was refused")
    assert mesh.client(HOG).ask_once().status == 200


@pytest.mark.several_shards
def test_one_source_cannot_fill_the_kernel_with_answers_that_it_does_not_take():
    mesh = Mesh(extra="[gateway]\nworkers = 1\n").up()
    clients = leave_answers_unread(mesh)
    assert clients
    assert mesh.ask().status == 200
    for client in clients:
        client.close()
    assert until(lambda: mesh.client(HOG).ask_once("/long").status == 200, 20)
