"""An upload has filled the socket to its busy handler when its client breaks it off."""
import contextlib
import socket
import struct
import time

from rig.client import request_bytes
from rig.mesh import Mesh


def test_a_cancelled_upload_leaves_its_key_unused():
    mesh, body = Mesh().up(), b"x" * 20_000_000

    def shed_load(request):
        time.sleep(5)
        request.answer(503)
        request.hang_up()
    with mesh.handling_with(shed_load):
        link = mesh.client().connect(1)
        with contextlib.suppress(TimeoutError):
            link.sendall(request_bytes(key="batch", body=body)[:10_000_000])
        time.sleep(0.5)
        link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        link.close()
        time.sleep(6)
    assert mesh.ask(key="batch", body=body).label == "200"
