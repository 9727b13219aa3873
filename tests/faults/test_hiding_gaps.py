"""Addresses in ranges, encodings and detoured answers, and the good answers beside them."""
import base64
import bz2
import gzip
import http.client
import io
import lzma
import os
import threading
import time
import zipfile
from pathlib import Path

import pytest

from rig.mesh import Mesh
from rig.open_bug import excused_if
from rig.shell import background, megabytes, require, sh, until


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


@pytest.mark.parametrize("first", [5000, 33 << 20])
def test_a_clean_compressed_download_can_be_resumed(first):
    data = gzip.compress(os.urandom(first + 20000).hex().encode(), 1)
    mesh, _ = mesh_that_serves(lambda _: data, **{"Content-Encoding": "gzip"})
    answer = mesh.ask(method="GET", headers={"Range": f"bytes={first}-", "Accept-Encoding": "gzip"})
    assert (answer.status, answer.body == data[first:]) == (206, True)


@pytest.mark.parametrize("size", [500, 100_000, 10 << 20])
@pytest.mark.parametrize("compresses_first", [True, False], ids=["file", "middleware"])
def test_a_chunked_range_of_a_coded_body_has_the_right_bytes(compresses_first, size):
    mesh, text = Mesh().up(), os.urandom(size).hex().encode()
    packed = gzip.compress(text, 1)
    stored = packed if compresses_first else text

    def handle(request):
        require(request.headers["Range"].startswith("bytes=0-"), request.headers["Range"])
        piece = stored[:int(request.headers["Range"].removeprefix("bytes=0-") or len(stored)) + 1]
        request.answer(206, None, {"Content-Encoding": "gzip", "Content-Range": f"bytes 0-{len(piece) - 1}/{len(stored)}"})
        request.chunk(piece if compresses_first else gzip.compress(piece, 1))
        request.chunk(b"")
    mesh.handle_with(handle)
    answer = mesh.ask(method="GET", headers={"Range": "bytes=100-199", "Accept-Encoding": "gzip"}, timeout=30)
    if size > 8 << 20:  # too long to be measured, so it comes whole
        assert answer.status == 200 and gzip.decompress(answer.body) == text
    else:
        assert (answer.status, answer.headers["Content-Encoding"], answer.body) == (206, "gzip" if compresses_first else None, stored[100:200])


def test_a_short_range_does_not_draw_a_long_body():
    mesh, sent = Mesh().up(), []

    def handle(request):
        request.answer(206, b"", {"Content-Length": 1 << 30, "Content-Range": f"bytes 0-{(1 << 30) - 1}/{1 << 30}"})
        while len(sent) < 1024:
            request.wfile.write(b" " * (1 << 20))
            sent.append(1)
    mesh.handle_with(handle)
    client = mesh.client()
    answers = [client.ask(method="GET", headers={"Range": "bytes=5-9"}) for _ in range(2)]
    assert [(answer.status, answer.body) for answer in answers] == [(206, b" " * 5)] * 2
    assert len(sent) < 100


@pytest.mark.open_bug("the application is asked for all the rest, since some fail if a range's end lies past the body")
def test_a_short_range_does_not_cut_the_applications_answer():
    mesh, size, endings = Mesh().up(), 64 << 20, []

    def handle(request):
        first, last = request.headers["Range"].removeprefix("bytes=").split("-")
        first, last = int(first), int(last or size - 1)
        try:
            request.answer(206, b" " * (last + 1 - first), {"Content-Range": f"bytes {first}-{last}/{size}"})
            endings.append("whole")
        except OSError:
            endings.append("cut")
    mesh.handle_with(handle)
    require(mesh.ask(method="GET", headers={"Range": "bytes=5-9"}).status == 206, "no range came")
    require(until(lambda: endings, 20), "the answer never ended")
    with excused_if(endings == ["cut"]):
        assert endings == ["whole"]
    assert mesh.ask(method="GET", headers={"Range": "bytes=5-9"}).body == b" " * 5


@pytest.mark.open_bug("the gateway asks from the start, and the piece ends too soon")
@pytest.mark.parametrize("coding", ["gzip", "identity"])
def test_a_download_can_be_resumed_from_a_server_that_shortens_ranges(coding):
    mesh, body = Mesh().up(), os.urandom(1 << 20).hex().encode()

    def handle(request):
        first = int(request.headers["Range"].removeprefix("bytes=").partition("-")[0])
        piece = body[first:first + 1_000_000]
        request.answer(206, piece, {"Content-Range": f"bytes {first}-{first + len(piece) - 1}/{len(body)}"})
    mesh.handle_with(handle)
    answer = mesh.ask(method="GET", headers={"Range": "bytes=1500000-", "Accept-Encoding": coding})
    with excused_if(answer.label == "502 outcome_unknown"):
        assert (answer.status, answer.body == body[1_500_000:]) == (206, True)


def test_the_end_of_a_long_file_comes_alone():
    mesh, body = Mesh().up(), os.urandom(17 << 20).hex().encode()

    def handle(request):
        first, last = request.headers["Range"].removeprefix("bytes=").split("-")
        piece = body[int(first):] if first else body[-int(last):]
        request.answer(206, piece, {"Content-Range": f"bytes {len(body) - len(piece)}-{len(body) - 1}/{len(body)}"})
    mesh.handle_with(handle)
    answer = mesh.ask(method="GET", headers={"Range": "bytes=-100"}, timeout=30)
    require(answer.body.endswith(body[-100:]), answer.label)
    assert (answer.status, len(answer.body)) == (206, 100)


@pytest.mark.several_shards
def test_only_a_few_ranges_at_a_time_skip_much_of_a_body():
    mesh, size, go_on, answers = Mesh(extra="[gateway]\nworkers = 1\n").up(), 33 << 20, threading.Event(), []

    def handle(request):
        request.answer(206, b"", {"Content-Type": "text/plain", "Content-Length": size, "Content-Range": f"bytes 0-{size - 1}/{size}"})
        if request.path == "/slow":
            go_on.wait(60)
        request.wfile.write(b" " * size)

    def ask_for_the_end(path):
        link = http.client.HTTPConnection("pay.example")
        link.sock = mesh.client().connect(timeout=60)
        link.request("GET", path, headers={"Range": "bytes=-5"})
        return link.getresponse()
    mesh.handle_with(handle)
    for _ in range(8):
        background(lambda: answers.append(ask_for_the_end("/slow")))
    require(until(lambda: len(answers) == 8, 30), "the heads did not come")
    ninth = ask_for_the_end("/")
    assert (ninth.status, len(ninth.read())) == (200, size)
    go_on.set()
    assert [(answer.status, answer.read()) for answer in answers] == [(206, b" " * 5)] * 8
    assert ask_for_the_end("/").status == 206


def test_a_lists_page_is_not_cut_as_bytes():
    mesh, page = Mesh().up(), gzip.compress(b"".join(b"ch_%d,paid\n" % n for n in range(25)))
    mesh.handle_with(lambda request: request.answer(206, page, {"Content-Range": "0-24/319", "Content-Type": "text/csv", "Content-Encoding": "gzip"}))
    answer = mesh.ask(method="GET", headers={"Range": "bytes=0-", "Accept-Encoding": "gzip"})
    assert (answer.status, answer.headers["Content-Range"], answer.body) == (206, "0-24/319", page)


def test_a_small_masked_body_comes_whole_in_place_of_a_range():
    mesh, _ = mesh_that_serves(lambda address: b"see http://" + address + b":8080/next for the rest")
    whole, rest = (mesh.ask("/", method="GET", headers=headers) for headers in ({}, {"Range": "bytes=30-"}))
    assert (rest.status, rest.body) == (200, whole.body)


def test_an_address_cannot_be_read_in_ranges():
    mesh, address = mesh_that_serves(lambda address: b"db at " + address + b" failed")
    pieces = [mesh.ask("/", method="GET", headers={"Range": f"bytes={span}"}).body for span in ("0-9", "10-20")]
    assert address not in b"".join(pieces)


def zipped(*texts, method=zipfile.ZIP_DEFLATED):
    file = io.BytesIO()
    with zipfile.ZipFile(file, "w", method) as archive:
        for number, text in enumerate(texts):
            archive.writestr(f"part-{number}", text)
    return file.getvalue()


def test_an_address_does_not_pass_in_an_archive():
    mesh = Mesh().up()
    clean = os.urandom(2 << 20).hex().encode()
    named = b" db at " + mesh.address["app-a"].encode() + b" failed" * 9
    for pack in (gzip.compress, lambda text: zipped(b"first", zipped(text))):
        bodies = {"/clean": pack(clean), "/named": pack(named)}
        mesh.handle_with(lambda request: request.answer(200, bodies[request.path], {"Content-Type": "application/octet-stream"}))
        assert mesh.ask("/named", method="GET").status == 502
        assert mesh.ask("/clean", method="GET", timeout=30).body == bodies["/clean"]


@pytest.mark.parametrize("packer", [lzma, bz2], ids=["xz", "bzip2"])
def test_an_address_does_not_pass_in_other_archives(packer):
    mesh, address = mesh_that_serves(lambda address: packer.compress(b"db at " + address + b" failed" * 9))
    answer = mesh.ask("/", method="GET")
    assert answer.status != 200 or address not in packer.decompress(answer.body)


def test_a_zip_with_an_address_in_a_stored_entry_is_whole_or_withheld():
    mesh, _ = mesh_that_serves(lambda address: zipped(b"db at " + address + b" failed", method=zipfile.ZIP_STORED))
    answer = mesh.ask("/", method="GET")
    assert answer.status != 200 or zipfile.ZipFile(io.BytesIO(answer.body)).testzip() is None


@pytest.mark.parametrize("first", [100_000, pytest.param(33 << 20, id="far")])
def test_an_address_in_an_archive_cannot_be_read_in_ranges(first):
    mesh, address = mesh_that_serves(lambda address: gzip.compress(os.urandom(first + (2 << 20)).hex().encode() + b" db at " + address + b" failed" * 9, 1))
    pieces = [mesh.ask("/", method="GET", headers={"Range": f"bytes={span}", "Accept-Encoding": "identity"}, timeout=30) for span in (f"0-{first - 1}", f"{first}-")]
    require(pieces[0].status == 206, "the clean start was withheld")
    assert any(piece.status != 206 for piece in pieces) or address not in gzip.decompress(b"".join(piece.body for piece in pieces))


@pytest.mark.parametrize("rest", [b"", pytest.param(b"a string of 24 letters..", id="before_a_string")])
def test_an_address_does_not_pass_before_a_number_in_avro_without_its_type(rest):
    mesh, address = mesh_that_serves(lambda address: bytes([2 * len(address)]) + address + b"0" + rest, **{"Content-Type": "application/octet-stream"})
    assert address not in mesh.ask("/", method="GET").body


def test_a_message_of_a_grpc_web_text_stream_does_not_wait_for_the_next():
    mesh, arrived = Mesh().up(), threading.Event()
    message = base64.b64encode(b"\0\0\0\0\x13\x0a\x11payment 1 settled")

    def handle(request):
        request.answer(200, None, {"Content-Type": "application/grpc-web-text+proto"})
        request.chunk(message)
        arrived.wait(10)
        request.chunk(b"")
    mesh.handle_with(handle)
    link = http.client.HTTPConnection("pay.example")
    link.sock, began = mesh.client().connect(timeout=20), time.monotonic()
    link.request("GET", "/")
    require(link.getresponse().read(len(message)) == message, "the message was changed")
    arrived.set()
    assert time.monotonic() - began < 9


def test_an_address_does_not_pass_in_base64():
    mesh, address = mesh_that_serves(base64.b64encode)
    assert base64.b64encode(address) not in mesh.ask("/", method="GET").body


@pytest.mark.parametrize("size", [10, 32], ids=["held", "spliced"])
def test_a_long_coded_answer_with_a_late_address_arrives_masked(size):
    mesh = Mesh().up()
    address = mesh.address["app-a"].encode()
    packed = gzip.compress(os.urandom(size << 20).hex().encode() + b" db at " + address + b" failed", 1)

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


def test_a_compressed_message_of_base64_takes_little_memory():
    mesh, message = Mesh().up(), gzip.compress(base64.b64encode(b"123" * (15 << 18)))
    body = b"\1" + len(message).to_bytes(4, "big") + message
    mesh.handle_with(lambda request: request.answer(200, body, {"Content-Type": "application/grpc-web", "grpc-encoding": "gzip"}))
    assert mesh.ask(method="GET", timeout=30).body == body
    assert max(megabytes(pid, "VmHWM") for pid in mesh.workers("a1")) < 300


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
    assert [answer.body for answer in answers] == [b"db 00.0.0.0"] * 2


def test_a_gateway_serves_on_while_the_kernel_is_slow_to_list_its_addresses():
    Path("slow.c").write_text(
        "#include <errno.h>\n#include <fcntl.h>\n#include <unistd.h>\n"
        'int getifaddrs(void *list) { if (!access("hold", F_OK)) close(creat("held", 0600));'
        ' while (!access("hold", F_OK)) usleep(10000); errno = EINTR; return -1; }')
    sh("cc -shared -fPIC -o slow.so slow.c")
    mesh = Mesh()
    mesh.program = f"env LD_PRELOAD=./slow.so {mesh.program}"
    mesh.up()
    Path("hold").touch()
    require(until(Path("held").exists, 10), "the addresses were never listed")
    assert mesh.ask().status == 200


@pytest.mark.parametrize("frame", [b"\x88\x06\x03\xf3oops", pytest.param(b"\x89\x02hi", marks=pytest.mark.open_bug(
    "the fragment's length has left, and its last word may become an address"))], ids=["close", "ping"])
def test_a_control_frame_passes_between_fragments(frame):
    mesh, upgrade, frames = Mesh().up(), b"Upgrade: websocket\r\nConnection: Upgrade\r\n", b"\x01\x11rows so far: 1250" + frame

    def handle(request):
        request.wfile.write(b"HTTP/1.1 101 Switching Protocols\r\n" + upgrade + b"\r\n" + frames)
        request.hang_up()
    mesh.handle_with(handle)
    sock = mesh.client().connect()
    sock.sendall(b"GET / HTTP/1.1\r\nHost: pay.example\r\n" + upgrade + b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n")
    head, _, received = sock.makefile("rb").read().partition(b"\r\n\r\n")
    require(b" 101 " in head, head)
    with excused_if(frames.startswith(received) and b"rows so far" in received):
        assert received == frames


def test_an_address_cannot_be_read_in_a_range_that_passes_for_a_page():
    mesh, place = Mesh().up(), 33 << 20
    address = mesh.address["app-a"].encode()
    file = b" " * place + address + b" " * 40000

    def handle(request):
        first = int(request.headers["Range"].removeprefix("bytes=").partition("-")[0])
        request.answer(206, None, {"Content-Type": "application/json", "Content-Range": form.format(first, len(file) - 1, len(file))})
        request.chunk(file[first:])
        time.sleep(0.02)
        request.chunk(b"")
    mesh.handle_with(handle)
    for form in ("{}-{}/{}", "{}-{} / {}", "octets {}-{}/{}"):
        assert address[1:] not in mesh.ask("/export", method="GET", headers={"Range": f"bytes={place + 1 + 16384}-"}).body, form
