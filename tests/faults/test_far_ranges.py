"""What ranges far into a file cost the application, and what they may not show."""
import gzip
import http.client
import random

import pytest

from rig.mesh import Mesh

MIB = 1 << 20
FAR = 33 * MIB


def noise(size):
    return random.Random(size).randbytes(size)


class Served:
    """One file behind a mesh, and one connection to it, so that all requests meet the same worker."""

    def __init__(self, body, honours_if_range=True):
        self.mesh = Mesh().up()
        self.address = self.mesh.address["app-a"].encode()
        self.body, self.tag, self.honours_if_range, self.sent, self.requests = body, '"1"', honours_if_range, 0, 0
        self.mesh.handle_with(self.handle)
        self.link = http.client.HTTPConnection("pay.example")
        self.link.auto_open, self.link.sock = False, self.mesh.client().connect(timeout=60)

    def handle(self, request):
        self.requests += 1
        size, fields = len(self.body), {"ETag": self.tag, "Accept-Ranges": "bytes", "Content-Type": "application/octet-stream"}
        status, first, last = 200, 0, size - 1
        if request.headers["If-Range"] in (None, self.tag) or not self.honours_if_range:
            status, (first, last) = 206, (int(bound or last) for bound in request.headers["Range"].removeprefix("bytes=").split("-"))
            fields["Content-Range"] = f"bytes {first}-{last}/{size}"
        request.answer(status, b"", {**fields, "Content-Length": last + 1 - first})
        for at in range(first, last + 1, MIB):
            self.sent += request.wfile.write(self.body[at:min(at + MIB, last + 1)])

    def piece(self, span, **headers):
        """None if it is withheld."""
        self.link.request("GET", "/file", headers={"Range": f"bytes={span}", **headers})
        try:
            answer = self.link.getresponse()
            body = answer.read()
        except (OSError, http.client.IncompleteRead):
            return None
        assert answer.status in (206, 502)
        return body if answer.status == 206 else None


def test_a_file_in_pieces_is_not_drawn_again_for_each():
    file, starts = Served(noise(128 * MIB)), range(FAR, 128 * MIB, 2 * MIB)
    assert [at for at in starts if file.piece(f"{at}-{at + 2 * MIB - 1}") != file.body[at:at + 2 * MIB]] == []
    assert file.requests == len(starts) and file.sent < 4 * len(file.body)
    before = file.sent
    assert file.piece("-5") == file.piece("-5", **{"If-Range": file.tag}) == file.body[-5:]
    assert file.sent - before < 4 * MIB


def test_an_archive_stays_withheld_beyond_its_clean_start():
    file = Served(b"")
    file.body = noise(FAR) + gzip.compress(noise(8 * MIB).hex().encode() + b" db at " + file.address + b" failed" * 9, 1)
    for _ in range(2):
        assert file.piece(f"{FAR}-{FAR + MIB - 1}") == file.body[FAR:FAR + MIB]
    assert file.piece(f"{FAR + MIB // 2}-") is None


def test_an_address_stays_masked_in_every_later_piece():
    file = Served(b"")
    file.body = b" " * FAR + file.address + b" " * MIB
    assert file.piece("-1") == b" "
    pieces = [file.piece(f"{at}-{at + 3}") for at in range(FAR, FAR + 16, 4)]
    assert b"".join(pieces).strip() == b"0.0.0.0".rjust(len(file.address), b"0")


@pytest.mark.parametrize("change", ["tag", "tag_without_if_range", "cookie"])
def test_another_file_at_the_same_path_is_searched_from_its_start(change):
    file = Served(noise(FAR + MIB), honours_if_range=change != "tag_without_if_range")
    assert file.piece("-5") == file.body[-5:]
    archive = gzip.compress(noise(2 * MIB).hex().encode() + b" db at " + file.address + b" failed" * 9, 1)
    file.body, file.tag = file.body[:-len(archive)] + archive, file.tag if change == "cookie" else '"2"'
    assert file.piece(f"{FAR}-", **({"Cookie": "user=2"} if change == "cookie" else {})) is None


def test_a_changed_file_gives_its_new_piece():
    file = Served(noise(FAR + MIB))
    assert file.piece("-5") == file.body[-5:]
    file.body, file.tag = noise(FAR + 2 * MIB), '"2"'
    assert file.piece("-5") == file.body[-5:]


def test_a_short_range_does_not_draw_gigabytes():
    file, size = Served(b""), 3 << 30

    def handle(request):
        request.answer(206, b"", {"Content-Length": size, "Content-Range": f"bytes 0-{size - 1}/{size}"})
        for _ in range(size // MIB):
            request.wfile.write(b" " * MIB)
    file.mesh.handle_with(handle)
    file.link.request("GET", "/file", headers={"Range": "bytes=-5"})
    answer = file.link.getresponse()
    assert (answer.status, answer.length) == (200, size)  # which comes only as fast as it is read
