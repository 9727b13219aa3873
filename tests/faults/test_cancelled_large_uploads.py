"""An upload has filled the socket to its busy handler when its client breaks it off."""
import contextlib
import socket
import struct
import time

import pytest

from rig.application import pay
from rig.client import request_bytes
from rig.mesh import Mesh
from rig.open_bug import excused_if

BODY = b"amount=500\n" + b"x" * 20_000_000


def retry_of_cancelled_upload(status):
    """The first attempt's handler reads none of the rest, and answers with `status` after 5 s."""
    mesh = Mesh().up()

    def handle(request):
        if not request.key or mesh.runs("batch") > 1:
            return pay(request)
        time.sleep(5)
        request.answer(status)
        request.hang_up()
    mesh.handle_with(handle)
    link = mesh.client().connect(1)
    with contextlib.suppress(TimeoutError):
        link.sendall(request_bytes(key="batch", body=BODY)[:10_000_000])
    time.sleep(0.5)
    link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    link.close()
    time.sleep(8)
    return mesh, mesh.ask(key="batch", body=BODY)


@pytest.mark.open_bug("a cancellation is missed while the socket to the server is full")
def test_a_blocked_upload_that_is_cancelled_leaves_its_key_unused():
    _, retry = retry_of_cancelled_upload(503)
    with excused_if(retry.label == "409 key_outcome_lost"):
        assert retry.label == "200"


def test_one_whose_handler_has_acted_on_its_start_does_not_run_again():
    mesh, _ = retry_of_cancelled_upload(202)
    assert mesh.runs("batch") == 1
