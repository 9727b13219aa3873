"""A client that closes its side once it has sent its request."""
import socket
import time

from rig.client import request_bytes
from rig.mesh import Mesh
from rig.shell import require, until


def test_a_detoured_export_may_pause_after_its_client_has_half_closed():
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}).up()
    client = mesh.client_of("a1")
    mesh.application("a").stop()
    require(until(lambda: mesh.local("a1")["proxy"]["healthy_applications"] == 0, 20), "it stayed healthy")

    def export(request):
        request.answer(body=None, headers={"Content-Type": "text/csv"})
        request.chunk(b"first,row\n")
        time.sleep(7)
        request.chunk(b"last,row\n")
        request.chunk(b"")
    mesh.handle_with(export)
    client.sock.settimeout(30)
    client.sock.sendall(request_bytes("/export.csv", body=b"", method="GET"))
    client.sock.shutdown(socket.SHUT_WR)
    assert b"last,row" in client.sock.makefile("rb").read()
