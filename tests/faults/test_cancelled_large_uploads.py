"""A client breaks off an upload whose handler has acted on its start."""
import contextlib
import socket
import struct
import threading

import pytest

from rig.application import pay
from rig.client import request_bytes
from rig.mesh import Mesh
from rig.shell import require, until

BODY = b"amount=500\n" + b"x" * 20_000_000


@pytest.mark.parametrize("sent", [400_000, 10_000_000], ids=["short", "filling_the_socket"])
def test_one_whose_handler_has_acted_on_its_start_does_not_run_again(sent):
    def handle(request):
        if not request.key or mesh.runs("batch") > 1:
            return pay(request)
        is_cancelled.wait(120)
        request.answer(202)
        request.hang_up()
    mesh, is_cancelled = Mesh().up(), threading.Event()
    mesh.handle_with(handle)
    link = mesh.client().connect(60)
    start = request_bytes(key="batch", body=BODY)[:sent]
    link.sendall(start[:400_000])
    require(until(lambda: mesh.runs("batch"), 60), "it did not arrive")
    link.settimeout(1)
    with contextlib.suppress(TimeoutError):
        link.sendall(start[400_000:])
    link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    link.close()
    if sent > 400_000:  # the gateway does not look at a client while it cannot pass its bytes on
        is_cancelled.set()
    assert until(lambda: mesh.ask(key="batch", body=BODY, timeout=60).label == "409 key_outcome_lost" or mesh.runs("batch") > 1, 60)
    assert mesh.runs("batch") == 1
