"""Archives that take much to unpack, or lie within something else."""
import base64
import bz2
import gzip
import io
import lzma
import os
import statistics
import tarfile
import threading
import zipfile
import zlib
from pathlib import Path

import pytest

from rig.mesh import Mesh
from rig.open_bug import excused_if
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


@pytest.mark.open_bug("it takes too much to unpack, and what is not searched is withheld")
def test_a_clean_archive_of_a_huge_empty_disk_arrives():
    body = zstd(1200)
    answer = download(Mesh().up(), body)
    with excused_if(answer.label in ("502 outcome_unknown", "closed", "reset")):
        assert answer.body == body


@pytest.mark.parametrize("disk_megabytes", [300, 1200])
def test_an_address_does_not_pass_in_an_archive_behind_an_empty_disk(disk_megabytes):
    mesh = Mesh().up()
    named = gzip.compress(f"db at {mesh.address['app-a']} failed ".encode() * 9)
    require(download(mesh, zstd(1, named)).status == 502, "it passed behind a small disk too")
    body = zstd(disk_megabytes, named)
    assert download(mesh, body).body != body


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


def test_an_address_does_not_pass_in_zstd_with_a_huge_window():
    mesh = Mesh().up()
    halves = (mesh.address["app-a"][:4].encode(), mesh.address["app-a"][4:].encode())
    blocks = b"".join((len(half) << 3 | is_last).to_bytes(3, "little") + half for is_last, half in enumerate(halves))
    require(download(mesh, b"\x28\xb5\x2f\xfd\0\x78" + blocks).status == 502, "it passed with a small window too")
    assert download(mesh, b"\x28\xb5\x2f\xfd\0\xa0" + blocks).status == 502


def download_together(mesh, body):
    all_open = threading.Barrier(12)

    def handle(request):
        request.answer(200, b"", {"Content-Length": len(body)})
        request.wfile.write(body[:-1])
        all_open.wait(60)
        request.wfile.write(body[-1:])
    mesh.handle_with(handle)
    return together(lambda _: mesh.ask("/", method="GET", timeout=60), range(all_open.parties))


def test_an_address_does_not_pass_in_archives_whose_windows_do_not_fit():
    mesh = Mesh(extra="[gateway]\nworkers = 1\n").up()
    body = zstd(34, packed_log(mesh))
    assert body not in [answer.body for answer in download_together(mesh, body)]


@pytest.mark.several_shards
def test_clean_archives_arrive_though_their_windows_do_not_fit():
    mesh, body = Mesh(extra="[gateway]\nworkers = 1\n").up(), zstd(34, b"end")
    assert [answer.body for answer in download_together(mesh, body)] == [body] * 12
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


def test_an_address_does_not_pass_in_an_archive_in_base64():
    mesh = Mesh().up()
    require(download(mesh, packed_log(mesh)).status == 502, "it passed without base64 too")
    text = base64.b64encode(packed_log(mesh))
    assert text not in download(mesh, b'{"file": "%s"}' % text).body


def test_an_address_does_not_pass_in_an_archive_in_a_websocket():
    mesh = Mesh().up()
    packed, clean, upgrade = packed_log(mesh), zstd(3), b"Upgrade: websocket\r\nConnection: Upgrade\r\n"

    def handle(request):
        request.wfile.write(b"HTTP/1.1 101 Switching Protocols\r\n" + upgrade + b"\r\n" + b"".join(b"\x82" + bytes([len(file)]) + file for file in (clean, packed)))
        request.hang_up()
    mesh.handle_with(handle)
    sock = mesh.client().connect()
    sock.sendall(b"GET / HTTP/1.1\r\nHost: pay.example\r\n" + upgrade + b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n")
    received = sock.makefile("rb").read()
    require(b" 101 " in received, received)
    assert clean in received and packed not in received


def pdf_page(text):
    stream = base64.a85encode(zlib.compress(b"BT 1 0 0 1 50 750 Tm %s Tj T* ET\n" % text)) + b"~>"
    return b"%%PDF-1.3\n1 0 obj\n<</Filter [/ASCII85Decode /FlateDecode] /Length %d>>\nstream\n%sendstream\nendobj\n" % (len(stream), stream)


def test_an_address_does_not_pass_in_a_pdfs_octal_escapes():
    mesh = Mesh().up()
    address = mesh.address["app-a"].encode()
    link = b"".join(bytes([c]) if chr(c).isalnum() else b"\\%03o" % c for c in b"http://%s:8080/pay/1" % address)
    files = [pdf_page(b"(connect to \\223%s\\224 failed)" % address), pdf_page(b"(host\\227%s)" % address), b"%%PDF-1.3\n<</URI (%s)>>\n" % link]
    assert [file for file in files if download(mesh, file).body == file] == []


def test_an_address_does_not_pass_in_a_pdfs_hex_string():
    mesh = Mesh().up()
    file = pdf_page(b"<%s>" % f"host {mesh.address['app-a']}".encode().hex().encode())
    assert download(mesh, file).body != file


def png(kind, data):
    def chunk(kind, data):
        return len(data).to_bytes(4, "big") + kind + data + zlib.crc32(kind + data).to_bytes(4, "big")
    pixels = zlib.compress(b"".join(b"\0" + os.urandom(512) for _ in range(512)))
    return (b"\x89PNG\r\n\x1a\n" + chunk(b"IHDR", b"\0\0\2\0\0\0\2\0\x08\0\0\0\0") + chunk(b"IDAT", pixels[:8192])
            + chunk(b"IDAT", pixels[8192:]) + chunk(kind, data) + chunk(b"IEND", b""))


FORMATS = {
    "zlib": lambda text: zlib.compress(text * 9),
    "zlib in a record": lambda text: os.urandom(100_000) + zlib.compress(text * 9, 3),
    "zlib in base64": lambda text: b'{"log": "%s"}' % base64.b64encode(zlib.compress(text * 9)),
    "png": lambda text: png(b"tEXt", b"host\0" + text),
    "png, compressed": lambda text: png(b"zTXt", b"host\0\0" + zlib.compress(text * 9)),
    "png in base64": lambda text: base64.b64encode(png(b"tEXt", b"host\0" + text)),
    "a name in tar": lambda text: tarfile.TarInfo(text.decode()).tobuf(),
    "a record with a crc": lambda text: len(text).to_bytes(4, "big") + text + zlib.crc32(text).to_bytes(4, "big"),
    "pdf, kerned": lambda text: pdf_page(b"[<%s> 20 <%s>]" % (text[:9].hex().encode(), text[9:].hex().encode())),
    "pdf, signed": lambda text: b"%%PDF-1.7\n<</Title (%s)>>\n<</Type /Sig /ByteRange [0 90 99 9]>>\n" % text,
}


def test_a_file_that_bears_no_mask_is_withheld_if_it_names_an_address_and_else_arrives_whole():
    mesh, outcomes = Mesh().up(), {}
    for name, write in FORMATS.items():
        clean = write(b"db at 10.0.0.99 failed ")
        outcomes[name] = (download(mesh, write(f"db at {mesh.address['app-a']} failed ".encode())).status, download(mesh, clean).body == clean)
    assert outcomes == dict.fromkeys(FORMATS, (502, True))
