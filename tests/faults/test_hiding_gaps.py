"""Forms of an origin's address that still pass, and good answers that hiding still cuts."""
import base64
import gzip
import os
import time

import pytest

from rig.mesh import Mesh
from rig.shell import require


def mesh_that_serves(make_body):
    """The body is made of the application's address. One range of it may be asked for."""
    mesh = Mesh().up()
    address = mesh.address["app-a"].encode()
    body = make_body(address)

    def handle(request):
        if not request.headers["Range"]:
            return request.answer(200, body, {"Content-Type": "text/plain", "Accept-Ranges": "bytes"})
        first, last = map(int, request.headers["Range"].removeprefix("bytes=").split("-"))
        request.answer(206, body[first:last + 1], {"Content-Type": "text/plain", "Content-Range": f"bytes {first}-{last}/{len(body)}"})
    mesh.handle_with(handle)
    return mesh, address


@pytest.mark.open_bug("each range is searched alone")
def test_an_address_cannot_be_read_in_ranges():
    mesh, address = mesh_that_serves(lambda address: b"db at " + address + b" failed")
    pieces = [mesh.ask("/", method="GET", headers={"Range": f"bytes={span}"}).body for span in ("0-9", "10-20")]
    assert address not in b"".join(pieces)


@pytest.mark.open_bug("base64 is not searched")
def test_an_address_does_not_pass_in_base64():
    mesh, address = mesh_that_serves(base64.b64encode)
    assert base64.b64encode(address) not in mesh.ask("/", method="GET").body


@pytest.mark.open_bug("once its length has left, a coded body cannot be changed")
def test_a_long_coded_answer_with_a_late_address_arrives_masked():
    mesh = Mesh().up()
    address = mesh.address["app-a"].encode()
    packed = gzip.compress(os.urandom(10 << 20).hex().encode() + b" db at " + address + b" failed", 1)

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
