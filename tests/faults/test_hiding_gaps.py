"""Addresses in ranges, encodings and detoured answers, and the good answers beside them."""
import base64
import gzip
import os
import time

import pytest

from rig.mesh import Mesh
from rig.shell import require, until


def mesh_that_serves(make_body, **fields):
    """The body is made of the application's address. One range of it may be asked for."""
    mesh = Mesh().up()
    address = mesh.address["app-a"].encode()
    body = make_body(address)
    fields = {"Content-Type": "text/plain", "Accept-Ranges": "bytes", **fields}

    def handle(request):
        if not request.headers["Range"]:
            return request.answer(200, body, fields)
        first, last = request.headers["Range"].removeprefix("bytes=").split("-")
        piece = body[int(first):int(last or len(body)) + 1]
        request.answer(206, piece, {**fields, "Content-Range": f"bytes {first}-{int(first) + len(piece) - 1}/{len(body)}"})
    mesh.handle_with(handle)
    return mesh, address


@pytest.mark.parametrize("first", [5000, pytest.param(33 << 20, marks=pytest.mark.open_bug("a coding is undone from its start, which is too far back"))])
def test_a_clean_compressed_download_can_be_resumed(first):
    data = gzip.compress(os.urandom(first + 20000).hex().encode(), 1)
    mesh, _ = mesh_that_serves(lambda _: data, **{"Content-Encoding": "gzip"})
    answer = mesh.ask(method="GET", headers={"Range": f"bytes={first}-", "Accept-Encoding": "gzip"})
    assert (answer.status, answer.body == data[first:]) == (206, True)


def test_a_small_masked_body_fits_a_later_range():
    mesh, _ = mesh_that_serves(lambda address: b"see http://" + address + b":8080/next for the rest")
    whole, rest = (mesh.ask("/", method="GET", headers=headers) for headers in ({}, {"Range": "bytes=30-"}))
    assert (rest.status, rest.body) == (206, whole.body[30:])


def test_an_address_cannot_be_read_in_ranges():
    mesh, address = mesh_that_serves(lambda address: b"db at " + address + b" failed")
    pieces = [mesh.ask("/", method="GET", headers={"Range": f"bytes={span}"}).body for span in ("0-9", "10-20")]
    assert address not in b"".join(pieces)


@pytest.mark.open_bug("only codings that HTTP declares are undone")
def test_an_address_does_not_pass_in_an_archive():
    mesh, address = mesh_that_serves(lambda address: gzip.compress(b"db at " + address + b" failed" * 9), **{"Content-Type": "application/gzip"})
    answer = mesh.ask("/", method="GET")
    assert answer.status != 200 or address not in gzip.decompress(answer.body)


@pytest.mark.open_bug("in a format that is not declared, the next byte reads as a further digit")
def test_an_address_does_not_pass_before_a_number_in_avro_without_its_type():
    mesh, address = mesh_that_serves(lambda address: bytes([2 * len(address)]) + address + b"0", **{"Content-Type": "application/octet-stream"})
    assert address not in mesh.ask("/", method="GET").body


def test_an_address_does_not_pass_in_base64():
    mesh, address = mesh_that_serves(base64.b64encode)
    assert base64.b64encode(address) not in mesh.ask("/", method="GET").body


@pytest.mark.parametrize("megabytes", [10, 32], ids=["held", "spliced"])
def test_a_long_coded_answer_with_a_late_address_arrives_masked(megabytes):
    mesh = Mesh().up()
    address = mesh.address["app-a"].encode()
    packed = gzip.compress(os.urandom(megabytes << 20).hex().encode() + b" db at " + address + b" failed", 1)

    def handle(request):
        request.answer(200, b"", {"Content-Type": "text/plain", "Content-Encoding": "gzip", "Content-Length": len(packed)})
        request.wfile.write(packed[:-1000])
        time.sleep(1)
        request.wfile.write(packed[-1000:])
    mesh.handle_with(handle)
    answer = mesh.ask("/", method="GET", headers={"Accept-Encoding": "gzip"}, timeout=60)
    require(answer.failure != "timeout", "nothing came")
    assert answer.status == 200
    assert address not in (gzip.decompress(answer.body) if answer.headers["Content-Encoding"] else answer.body)


def test_a_detoured_answer_hides_what_only_its_home_knows_yet():
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}).up()
    client = mesh.client_of("a1")
    mesh.handle_with(lambda request: (request.read_body(), request.answer(200, b"db 10.9.9.9")))
    mesh.extra = '[gateway.service.payments]\nhidden_addresses = ["10.9.9.9"]\n'
    mesh.init()
    mesh.reload("a1")
    mesh.application("a").stop()
    require(until(lambda: mesh.local("a1")["proxy"]["healthy_applications"] == 0, 10), "a1 did not notice")
    answers = [client.ask(key="pay") for _ in range(2)]
    require([answer.label for answer in answers] == ["200", "200 replay"] and mesh.receipts[-1].origin == "b", "there was no detour")
    assert [answer.body for answer in answers] == [b"db 0.0.0.0"] * 2
