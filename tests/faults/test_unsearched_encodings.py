"""Encodings and archives in which the search for an origin's address goes wrong."""
import base64
import bz2
import gzip
import html
import io
import json
import lzma
import random
import struct
import textwrap
import zipfile

from test_hiding_gaps import zipped
from test_open_connections import WEBSOCKET

from rig.client import request_bytes
from rig.http2 import GRPC_SERVER, channel, http2_mesh, outcome
from rig.mesh import Mesh
from rig.shell import require


def start():
    mesh = Mesh().up()
    return mesh, mesh.address["app-a"].encode()


def serve(mesh, body, kind, headers=()):
    """What a client gets when the application sends that body."""
    mesh.handle_with(lambda request: request.answer(200, body, {"Content-Type": kind} | dict(headers)))
    answer = mesh.ask("/file", method="GET", timeout=30)
    assert answer.status in (200, 502)
    return answer


def test_an_address_does_not_pass_in_base64_within_base64():
    """As in a signed cookie of Rails."""
    mesh, address = start()
    message = base64.b64encode(b'{"return_to": "http://%s:8080/checkout"}' % address).decode()
    cookie = base64.b64encode(json.dumps({"_rails": {"message": message, "exp": None, "pur": "cookie.state"}}).encode()).decode()
    answer = serve(mesh, b"{}", "application/json", {"Set-Cookie": f"state={cookie}--{'5f' * 20}"})
    assert cookie not in answer.headers.get("Set-Cookie", "")


def test_an_address_does_not_pass_in_utf16_within_base64():
    mesh, address = start()
    export = base64.b64encode(f"time,error\r\n12:00,no reply from {address.decode()}\r\n".encode("utf-16"))
    body = b'{"csv": "%s"}' % export
    answer = serve(mesh, body, "application/json")
    assert export not in answer.body


def test_an_address_does_not_pass_in_base64_as_xml_and_html_write_it():
    mesh, address = start()
    texts = [b"x" * (60 + place) + b" " + address + b" " + b"y" * 80 for place in range(57)]  # each place in a line
    archives = [zipped(random.Random(1).randbytes(600).hex().encode() + b" from " + address + b"\n")]

    def passes(content, line_end, plus):
        text = line_end.join(textwrap.wrap(base64.b64encode(content).decode(), 76)).replace("+", plus)
        answer = serve(mesh, f"<file>{text}</file>".encode(), "text/xml")
        return answer.status == 200 and base64.b64decode(html.unescape(answer.body.decode()[6:-7])) == content
    for contents, line_end, plus in ((texts, "&#13;\n", "+"), (texts, "\n    ", "+"), (archives, "&#13;\n", "+"), (archives, "", "&#43;")):
        leaks = sum(passes(content, line_end, plus) for content in contents)
        assert leaks == 0


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128, number >> 7])


# A string, and then a field of one byte.
RECORDS = {
    "application/msgpack": lambda text, byte: b"\x92\xd9" + bytes([len(text)]) + text + byte,
    "application/cbor": lambda text, byte: b"\x82\x78" + bytes([len(text)]) + text + byte,
    "avro/binary": lambda text, byte: b"\x02" + varint(2 * len(text)) + text + byte,
    "application/vnd.apache.thrift.compact": lambda text, byte: b"\x15\x02\x18" + varint(len(text)) + text + byte + b"\x02\x00",
}


def records_that_end_with(address, byte):
    return [(kind, record(b"the acquirer's link is down: " * times + b"no reply from " + address, byte))
            for kind, record in RECORDS.items() for times in (1, 3)]


def test_an_address_is_hidden_beside_a_byte_that_reads_as_a_digit():
    mesh, address = start()
    text = (address + b" refused the connection" * 3)[:ord("2")]
    bodies = records_that_end_with(address, b"4") + [
        ("avro/binary", RECORDS["avro/binary"](text[:len(text) // 2], b"\x14")),
        ("application/vnd.apache.thrift.compact", RECORDS["application/vnd.apache.thrift.compact"](text, b"\x14")),
        ("image/gif", b"GIF89a\1\0\1\0\0\0\0\x21\xfe" + bytes([len(text)]) + text + b"\0\x3b")]
    leaks = sum(address in serve(mesh, body, kind).body for kind, body in bodies)
    assert leaks == 0


def test_a_record_that_names_another_host_keeps_a_next_field_that_reads_as_a_digit():
    mesh, address = start()
    answers = {body: serve(mesh, body, kind) for kind, body in records_that_end_with(address[:-1], address[-1:])}
    changed = [(body, answer.body) for body, answer in answers.items() if answer.status == 200 and answer.body != body]
    assert len(changed) == 0


def test_an_address_is_masked_in_the_reason_for_closing_a_websocket():
    """The second byte of 4408 is an ASCII digit."""
    mesh, address = start()
    payload = struct.pack(">H", 4408) + address + b":8080 timed out"

    def close_at_once(request):
        request.wfile.write(b"HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\r\n")
        request.wfile.write(bytes([0x88, len(payload)]) + payload)
        request.hang_up()
    mesh.handle_with(close_at_once)
    sock, got = mesh.client().connect(), b""
    sock.sendall(request_bytes("/live", body=b"", method="GET", headers=WEBSOCKET))
    while b"timed out" not in got:
        got += require(sock.recv(4096), "the close frame did not come")
    assert address not in got


def test_an_address_does_not_pass_in_a_pdfs_unicode_string():
    def in_utf16(text):
        return b"".join(b"\\000%c" % letter for letter in text)
    mesh, address = start()
    title = b"\\376\\377" + in_utf16(b"Invoice from http://%s:8080/invoices/7" % address)
    body = b"%PDF-1.4\n1 0 obj\n<< /Title (" + title + b") >>\nendobj\n%%EOF\n"
    answer = serve(mesh, body, "application/pdf")
    assert in_utf16(address) not in answer.body


def test_a_zip_of_p7zip_that_cannot_be_searched_is_withheld():
    """p7zip names Unix in the upper byte. One file is marked as Deflate64, which reads a short deflated text alike, and one as encrypted."""
    mesh, address = start()
    file = zipped(b"no reply from %s\n" % address * 6)
    for version, flags, method in ((21, 0, 9), (20, 1, 8)):
        for system in (0, 3):
            body = file[:4] + struct.pack("<BBHH", version, system, flags, method) + file[10:]
            answer = serve(mesh, body, "application/zip")
            assert answer.status == 502


def test_an_address_does_not_pass_in_a_zip_behind_an_attachment_that_was_cut_short():
    mesh, address = start()
    file = io.BytesIO()
    with zipfile.ZipFile(file, "w") as archive:
        archive.writestr(zipfile.ZipInfo("evidence.gz"), gzip.compress(random.Random(0).randbytes(100_000).hex().encode(), mtime=0)[:70_000])
        archive.writestr(zipfile.ZipInfo("audit.txt"), b"uploaded through %s\n" % address * 20, zipfile.ZIP_DEFLATED)
    mesh.handle_with(lambda request: request.answer(200, file.getvalue(), {"Content-Type": "application/zip"}))
    answer = mesh.ask("/file", method="GET", timeout=30)
    assert answer.status != 200


def test_an_archive_that_is_streamed_in_grpc_messages_shows_no_address():
    address, chance = http2_mesh(GRPC_SERVER).address["app-a"], random.Random(0)
    report = "".join(f"{n},{chance.getrandbits(64):x},EUR,settled\n" for n in range(10_000)) + f"made by {address}\n"
    echo = channel().stream_stream("/Payments/Echo")
    for file in (bz2.compress(report.encode()), lzma.compress(report.encode())):
        messages = [file[at:at + 65536] for at in range(0, len(file), 65536)]
        got = outcome(lambda: b"".join(echo(iter(messages), timeout=30)))
        assert isinstance(got, str), "the file arrived"
