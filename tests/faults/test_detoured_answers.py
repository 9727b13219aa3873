"""Slow answers that arrive at home must arrive over a detour too."""
import bz2
import gzip
import os
import socket
import time

import pytest

from rig.client import request_bytes
from rig.mesh import Mesh
from rig.shell import background, require, until


@pytest.mark.several_shards
def test_a_detoured_export_may_pause_after_its_client_has_half_closed():
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}).up()
    client = mesh.client_of("a1")
    mesh.application("a").stop()
    require(until(lambda: mesh.local("a1")["proxy"]["healthy_applications"] == 0, 20), "it stayed healthy")

    def export(request):
        request.answer(body=None, headers={"Content-Type": "text/csv"})
        request.chunk(b"first,row\n")
        time.sleep(7)
        request.chunk(b"last,row\n")
        request.chunk(b"")
    mesh.handle_with(export)
    client.sock.settimeout(30)
    client.sock.sendall(request_bytes("/export.csv", body=b"", method="GET"))
    client.sock.shutdown(socket.SHUT_WR)
    assert b"last,row" in client.sock.makefile("rb").read()


def test_a_compressed_export_may_take_longer_than_the_timeout_on_a_detour():
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}, extra="[gateway]\napplication_timeout_s = 4\n").up()
    client, body = mesh.client_of("a1"), gzip.compress(os.urandom(400_000))
    mesh.application("a").stop()

    def export(request):
        request.answer(200, b"", {"Content-Length": len(body), "Content-Encoding": "gzip"})
        for at in range(0, len(body), 10_000):
            request.wfile.write(body[at:at + 10_000])
            time.sleep(0.13)
    mesh.handle_with(export)
    answer = client.ask("/export", method="GET", headers={"Accept-Encoding": "gzip"}, timeout=30)
    assert (answer.label, answer.body == body) == ("200", True)


def test_a_range_of_a_compressed_export_may_take_longer_than_the_timeout_on_a_detour():
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}, extra="[gateway]\napplication_timeout_s = 4\n").up()
    client, body = mesh.client_of("a1"), gzip.compress(os.urandom(400_000))
    mesh.application("a").stop()

    def export(request):
        request.answer(206, b"", {"Content-Length": len(body), "Content-Encoding": "gzip", "Content-Range": f"bytes 0-{len(body) - 1}/{len(body)}"})
        for at in range(0, len(body), 10_000):
            request.wfile.write(body[at:at + 10_000])
            time.sleep(0.13)
    mesh.handle_with(export)
    answer = client.ask("/export", method="GET", headers={"Accept-Encoding": "gzip", "Range": "bytes=100-"}, timeout=30)
    assert (answer.label, answer.body == body[100:]) == ("206", True)


def test_a_detoured_archive_that_is_slow_to_unpack_does_not_hold_up_its_hosts_payments():
    """A worker that gives way answers many payments during one search, however busy the cores are."""
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}, extra="[gateway]\nworkers = 1\n").up()
    guest, payer, file = mesh.client_of("a1"), mesh.client_of("b1"), bz2.compress(b"1,5.00,EUR\n" * 1_000_000) * 10
    mesh.application("a").stop()
    require(until(lambda: mesh.local("a1")["proxy"]["healthy_applications"] == 0, 20), "it stayed healthy")
    mesh.handle_with(lambda request: request.answer(200, b"paid" if request.read_body() else file))
    downloads, waits = [], []
    background(lambda: downloads.append(guest.ask("/file", method="GET", timeout=60)))
    while not downloads:
        waits.append(payer.ask(timeout=60).took)
        time.sleep(0.02)
    require(downloads[0].body == file, downloads[0].label)
    assert max(waits) < downloads[0].took / 2
