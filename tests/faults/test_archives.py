"""Archives that take much to unpack."""
import gzip
import threading

import pytest

from rig.mesh import Mesh
from rig.shell import megabytes, require, together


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
