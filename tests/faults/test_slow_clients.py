"""Clients that make progress are not cut off."""
import os
import socket
import time

import pytest

from rig.client import request_bytes
from rig.mesh import Mesh
from rig.shell import require, until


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
