"""A clean stop waits for transfers that take longer than `drain_s` and `application_timeout_s` together."""
import time

import pytest

from rig.mesh import Mesh
from rig.shell import background, require, until

SHORT = "[gateway]\ndrain_s = 1\napplication_timeout_s = 3\n"
PIECE = b"a,b\n" * 10_000
PIECES = 100


def pieces():
    for _ in range(PIECES):
        time.sleep(0.1)
        yield PIECE


def test_a_detoured_upload_outlives_the_stop_of_its_host():
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}, extra=SHORT).up()
    client = mesh.client_of("a1")
    mesh.application("a").stop()
    require(until(lambda: mesh.local("a1")["proxy"]["healthy_applications"] == 0, 20), "it stayed healthy")
    background(lambda: until(lambda: mesh.runs("file"), 10) and mesh.processes["b1"].terminate())
    assert client.ask(key="file", body=pieces(), headers={"Content-Length": PIECES * len(PIECE)}, timeout=30).label == "200"


@pytest.mark.parametrize("has_length", [True, False])
def test_a_download_that_its_application_paces_outlives_a_stop(has_length):
    mesh = Mesh(extra=SHORT).up()

    def export(request):
        mesh.processes["a1"].terminate()
        framing = b"Content-Length: %d" % (PIECES * 100) if has_length else b"Connection: close"
        request.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Type: text/csv\r\n%s\r\n\r\n" % framing)
        for piece in pieces():
            request.wfile.write(piece[:100])
        request.close_connection = True
    mesh.handle_with(export)
    assert mesh.ask("/export.csv", method="GET", timeout=30).label == "200"


def test_a_slow_export_in_ndjson_outlives_a_stop():
    mesh, line = Mesh(extra=SHORT).up(), b'{"amount": 500}\n'

    def export(request):
        mesh.processes["a1"].terminate()
        request.answer(200, None, {"Content-Type": "application/x-ndjson"})
        for _ in pieces():
            request.chunk(line)
        request.chunk(b"")
    mesh.handle_with(export)
    answer = mesh.ask("/export", method="GET", timeout=30)
    require(any(receipt.path == "/export" for receipt in mesh.receipts), "the export did not begin")
    assert (answer.label, answer.body) == ("200", line * PIECES)
