"""Archives that take much to unpack, or lie within something else."""
import base64
import bz2
import gzip
import io
import lzma
import os
import statistics
import threading
import zipfile
from pathlib import Path

import pytest

from rig.mesh import Mesh
from rig.shell import background, megabytes, require, together, until


def zstd(megabytes_of_zeros, ending=b""):
    """A frame with a window of 32 MiB: runs of 128 KiB, and then a last block that is stored."""
    run = (128 << 10 << 3 | 2).to_bytes(3, "little") + b"\0"
    return b"\x28\xb5\x2f\xfd\0\x78" + run * 8 * megabytes_of_zeros + (len(ending) << 3 | 1).to_bytes(3, "little") + ending


def download(mesh, body):
    mesh.handle_with(lambda request: request.answer(200, body))
    return mesh.ask("/", method="GET", timeout=60)


def test_a_clean_archive_of_an_empty_disk_arrives():
    body = zstd(300)
    assert download(Mesh().up(), body).body == body


@pytest.mark.open_bug("the search of an archive ends where it takes too much to unpack")
def test_an_address_does_not_pass_in_an_archive_behind_an_empty_disk():
    mesh = Mesh().up()
    named = gzip.compress(f"db at {mesh.address['app-a']} failed ".encode() * 9)
    require(download(mesh, zstd(1, named)).status == 502, "it passed behind a small disk too")
    body = zstd(300, named)
    assert download(mesh, body).body != body


@pytest.mark.open_bug("the first has no decoder, and the second's refuses so much memory")
@pytest.mark.parametrize("kind", ["zip", "xz"])
def test_an_address_does_not_pass_in_rare_forms_of_lzma(kind):
    mesh, file = Mesh().up(), io.BytesIO()
    text = f"db at {mesh.address['app-a']} failed ".encode() * 9
    if kind == "xz":
        file.write(lzma.compress(text, filters=[{"id": lzma.FILTER_LZMA2, "preset": 0, "dict_size": 192 << 20}]))
    else:
        with zipfile.ZipFile(file, "w", zipfile.ZIP_LZMA) as archive:
            archive.writestr("log", text)
    assert download(mesh, file.getvalue()).body != file.getvalue()


def test_clean_archives_arrive_though_their_windows_do_not_fit():
    mesh, body, all_open = Mesh(extra="[gateway]\nworkers = 1\n").up(), zstd(34, b"end"), threading.Barrier(12)

    def handle(request):
        request.answer(200, b"", {"Content-Length": len(body)})
        request.wfile.write(body[:-1])
        all_open.wait(60)
        request.wfile.write(body[-1:])
    mesh.handle_with(handle)
    answers = together(lambda _: mesh.ask("/", method="GET", timeout=60), range(all_open.parties))
    assert [answer.body for answer in answers] == [body] * all_open.parties
    assert max(megabytes(pid, "VmHWM") for pid in mesh.workers("a1")) < 320


@pytest.mark.parametrize("packer", [lzma, bz2], ids=["xz", "bzip2"])
def test_downloads_that_are_slow_to_unpack_do_not_hold_up_a_payment(packer):
    """The wait is measured in the worker's CPU time, which busy cores do not stretch."""
    mesh = Mesh(extra="[gateway]\nworkers = 1\n").up()
    file = packer.compress(b"".join(b"%s,5.00,EUR\n" % os.urandom(8).hex().encode() for _ in range(60_000))) * 20
    mesh.handle_with(lambda request: request.answer(200, b"paid" if request.read_body() else file))
    client, stat = mesh.client(), Path(f"/proc/{mesh.workers('a1')[0]}/stat")
    require(client.ask().status == 200, "the client was not served")

    def work_s():
        return sum(map(int, stat.read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")

    def wait_s():
        before = work_s()
        client.ask(timeout=30)
        return work_s() - before
    for _ in range(32):
        background(lambda: mesh.ask("/file", method="GET", timeout=60))
    require(until(lambda: sum(receipt.path == "/file" for receipt in mesh.receipts) >= 16, 60), "the downloads did not begin")
    assert statistics.median(wait_s() for _ in range(5)) < 0.8


def packed_log(mesh):
    return gzip.compress(f"upstream {mesh.address['app-a']}:8080 failed\n".encode() * 20)


@pytest.mark.open_bug("base64 is searched only for plain text")
def test_an_address_does_not_pass_in_an_archive_in_base64():
    mesh = Mesh().up()
    require(download(mesh, packed_log(mesh)).status == 502, "it passed without base64 too")
    text = base64.b64encode(packed_log(mesh))
    assert text not in download(mesh, b'{"file": "%s"}' % text).body


@pytest.mark.open_bug("a WebSocket's messages are searched only for plain text")
def test_an_address_does_not_pass_in_an_archive_in_a_websocket():
    mesh = Mesh().up()
    packed, upgrade = packed_log(mesh), b"Upgrade: websocket\r\nConnection: Upgrade\r\n"

    def handle(request):
        request.wfile.write(b"HTTP/1.1 101 Switching Protocols\r\n" + upgrade + b"\r\n\x82" + bytes([len(packed)]) + packed)
        request.hang_up()
    mesh.handle_with(handle)
    sock = mesh.client().connect()
    sock.sendall(b"GET / HTTP/1.1\r\nHost: pay.example\r\n" + upgrade + b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n")
    received = sock.makefile("rb").read()
    require(b" 101 " in received, received)
    assert packed not in received
