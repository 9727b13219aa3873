"""Clients that make progress are not cut off."""
import os
import socket
import time

import pytest

from rig.client import request_bytes
from rig.mesh import Mesh
from rig.shell import background, require, until

SHORT_DRAIN = "[gateway]\ndrain_s = 1\napplication_timeout_s = 6\n"


def with_buffer(mesh, size):
    client = mesh.client()
    client.connect().setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, size)
    return client


def read_steadily(client, rate, seconds):
    """Returns how many bytes it read before the time was up, or the connection over."""
    began, count = time.monotonic(), 0
    while time.monotonic() - began < seconds:
        try:
            part = client.sock.recv(1000)
        except OSError:
            break
        if not part:
            break
        count += len(part)
        time.sleep(max(0, began + count / rate - time.monotonic()))
    return count


@pytest.mark.slow
def test_a_steady_reader_is_kept_and_one_that_reads_nothing_is_reset():
    mesh = Mesh().up()
    steady, idle = with_buffer(mesh, 65536), with_buffer(mesh, 65536)
    for client in steady, idle:
        client.sock.sendall(request_bytes("/export?size=20000000", method="GET", body=b""))
    require(read_steadily(steady, 10**9, 0.2) > 0, "no answer began")
    read_steadily(steady, 1000, 85)
    assert (steady.was_closed(), idle.was_closed()) == (False, True)


@pytest.mark.parametrize("settings", ["", "drain_s = 1\napplication_timeout_s = 2\n"], ids=["default", "short_patience"])
def test_a_drain_waits_until_a_slow_reader_has_its_answer(settings):
    mesh = Mesh(extra=f"[gateway]\n{settings}").up()
    client = with_buffer(mesh, 16384)
    require(client.ask().status == 200, "the first request failed")
    client.sock.sendall(request_bytes("/pay?size=400000&delay=1", key="pay"))
    mesh.processes["a1"].terminate()
    assert read_steadily(client, 16_000, 60) > 400_000
    assert mesh.processes["a1"].wait(20) == 0


def stream_every(pause, part, count):
    def stream(request):
        request.answer(body=None, headers={"Content-Type": "text/event-stream"})
        for _ in range(count):
            request.chunk(part)
            time.sleep(pause)
        request.chunk(b"")
    return stream


def test_a_drain_does_not_wait_for_an_event_stream():
    mesh = Mesh(extra=SHORT_DRAIN).up()
    mesh.handle_with(stream_every(0.05, b"data: tick\n\n", 2000))
    mesh.router.spoil_line(delay=0.04)
    client = mesh.client()
    client.connect().sendall(request_bytes("/events", body=b"", method="GET"))
    require(b" 200 " in client.sock.recv(4096), "the stream did not begin")
    background(read_steadily, client, 10**9, 100)
    mesh.processes["a1"].terminate()
    assert until(lambda: mesh.processes["a1"].poll() == 0, 30)


def test_a_drain_waits_for_a_slow_download_without_a_length():
    mesh = Mesh(extra=SHORT_DRAIN).up()
    mesh.handle_with(stream_every(0, b"x" * 100_000, 120))
    client = with_buffer(mesh, 65536)
    client.sock.sendall(request_bytes("/export", body=b"", method="GET"))
    require(b" 200 " in client.sock.recv(100), "the download did not begin")
    mesh.processes["a1"].terminate()
    assert read_steadily(client, 500_000, 90) > 12_000_000


def test_a_drain_that_waited_for_a_slow_upload_waits_for_its_answer():
    mesh = Mesh(extra=SHORT_DRAIN).up()
    client = mesh.client()
    require(client.ask().status == 200, "the first request failed")

    def parts():
        mesh.processes["a1"].terminate()
        for _ in range(24):
            yield time.sleep(0.5) or b"x" * 1000
    assert client.ask("/pay?delay=4", "pay", parts(), headers={"Content-Length": "24000"}).label == "200"


def test_a_lone_gateway_serves_others_while_its_drain_waits_for_a_slow_reader():
    mesh = Mesh(extra=SHORT_DRAIN).up()
    client = with_buffer(mesh, 16384)
    client.sock.sendall(request_bytes("/export?size=2000000", method="GET", body=b""))
    require(b" 200 " in client.sock.recv(100), "the download did not begin")
    mesh.processes["a1"].terminate()
    require(read_steadily(client, 16_000, 8) > 100_000, "the download was cut")
    assert mesh.ask().status == 200


def test_a_dropped_gateway_that_reaches_no_site_does_not_wait_for_its_clients():
    mesh = Mesh({"a": ["a1", "a2"]}, extra="[gateway]\ndrain_s = 1\n").up()

    def keep_asking(client):
        while client.ask("/pay?delay=0.05").status == 200:
            continue
    for client in [mesh.client_of("a2") for _ in range(8)]:
        background(keep_asking, client)
    mesh.origins["a"].remove("a2")
    mesh.init()
    mesh.reload()
    mesh.processes["a2"].terminate()
    assert until(lambda: mesh.processes["a2"].poll() == 0, 30)


def test_a_drain_asks_systemd_for_more_time(monkeypatch):
    mesh = Mesh().up()
    mesh.kill("a1")
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind("notify")
        systemd.settimeout(10)
        monkeypatch.setenv("NOTIFY_SOCKET", os.path.abspath("notify"))
        mesh.start("a1")
        require(until(lambda: b"READY=1" in systemd.recv(4096), 20, 0), "it did not start")
        mesh.processes["a1"].terminate()
        assert until(lambda: b"EXTEND_TIMEOUT_USEC=" in systemd.recv(4096), 1, 0)
