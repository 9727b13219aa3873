"""Keyed requests that take long, or whose bodies are large, run once and end in a state that tells the truth."""
import http.client
import threading
import time

import pytest

from rig.client import request_bytes
from rig.mesh import Mesh
from rig.network import drop
from rig.shell import background, require, until

NDJSON = {"Content-Type": "application/x-ndjson"}


def lost_keys(mesh):
    return [lost["key"] for lost in mesh.json("ledger lost")["lost"]]


@pytest.mark.sleeps
def test_a_batch_that_outlasts_the_retention_keeps_its_key():
    mesh = Mesh(extra="[ledger]\nretention_s = 300\n").up()

    def report(request):
        request.read_body()
        request.answer(body=None, headers=NDJSON)
        while mesh.runs("batch") == 1:
            request.chunk(b"{}\n")
            time.sleep(1)
        request.chunk(b"")
    mesh.handle_with(report)
    background(lambda: mesh.ask(key="batch"))
    require(until(lambda: mesh.runs("batch"), 10), "the batch did not begin")
    until(lambda: mesh.ask(key="batch").status == 200, 320, 2)
    assert (mesh.ask(key="batch").label, mesh.runs("batch")) == ("409 key_running", 1)


def test_a_response_that_is_cut_behind_its_first_mebibyte_is_a_lost_outcome():
    mesh = Mesh().up()

    def die(request):
        request.read_body()
        request.answer(body=None, headers=NDJSON)
        for _ in range(15):
            request.chunk(b"{}\n" * 33_333)
            time.sleep(0.05)
        request.hang_up()
    mesh.handle_with(die)
    require(mesh.ask(key="batch").failure, "the response looked whole")
    listed = until(lambda: lost_keys(mesh), 3)
    retry = mesh.ask(key="batch").label
    assert (retry, listed) == ("409 key_outcome_lost", ["batch"])
    assert mesh.runs("batch") == 1


def test_a_streamed_response_is_replayed_soon_after_its_client_has_lost_its_network():
    mesh = Mesh().up()
    client = mesh.client(ipv6=False)

    def stream(request):
        request.read_body()
        drop("client", f"ip daddr {client.source}")
        request.answer(body=None)
        for _ in range(9):
            request.chunk(b"r" * 100_000)
            time.sleep(0.1)
        request.chunk(b"")
    mesh.handle_with(stream)
    require(client.ask(key="batch", timeout=3).failure == "timeout", "the client was answered")
    until(lambda: mesh.ask(key="batch").status == 200, 10, 1)
    retry = mesh.ask(key="batch").label
    assert retry == "200 replay"
    assert mesh.runs("batch") == 1


@pytest.mark.parametrize("lines", [100_000, 300_000], ids=["stored", "too_large"])
def test_a_client_that_has_fallen_behind_catches_up_while_the_application_is_silent(lines):
    mesh, has_read = Mesh().up(), threading.Event()
    report = b"".join(b"%08d\n" % line for line in range(lines))

    def stream(request):
        request.read_body()
        request.answer(body=None, headers=NDJSON)
        request.chunk(report)
        has_read.wait(30)
        request.chunk(b"end")
        request.chunk(b"")
    mesh.handle_with(stream)
    connection = mesh.client().connect()
    connection.sendall(request_bytes(key="batch"))
    time.sleep(2)
    response = http.client.HTTPResponse(connection)
    response.begin()
    assert response.read(len(report)) == report
    has_read.set()
    assert response.read() == b"end"


def test_an_endless_keyed_stream_without_a_client_is_given_up_as_lost():
    mesh = Mesh(extra="[gateway]\napplication_timeout_s = 2\nidle_timeout_s = 6\n").up()

    def stream(request):
        request.read_body()
        request.answer(body=None, headers=NDJSON)
        for _ in range(600):
            request.chunk(b"{}\n")
            time.sleep(0.1)
    mesh.handle_with(stream)
    with mesh.client().connect() as connection:
        connection.sendall(request_bytes(key="batch"))
        require(connection.recv(1), "no response began")
        left = time.monotonic()
    assert until(lambda: lost_keys(mesh), 30, 0.5) == ["batch"]
    assert time.monotonic() - left >= 6
