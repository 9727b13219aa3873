"""An application that reads an upload slowly but steadily is not silent."""
import socket
import time

import pytest

from rig.mesh import Mesh
from rig.open_bug import excused_if


@pytest.mark.open_bug("only the gateway's own writes count as progress, and not what the application takes from its socket")
def test_an_upload_that_the_application_reads_steadily_does_not_time_out():
    mesh, batch = Mesh(extra="[gateway]\napplication_timeout_s = 3\n").up(), b"pay,500\n" * 150_000

    def work_through(request):
        request.has_read_body = True
        for _ in range(int(request.headers.get("Content-Length", 0)) // 10_000):
            request.rfile.read(10_000)
            time.sleep(0.1)
        request.answer(200, b"paid")
    # With so small a buffer, the server's acknowledgements show its progress until the last second.
    mesh.application().socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32_768)
    mesh.handle_with(work_through)
    time.sleep(2)  # until no older connection rests in the gateway's pool
    answer = mesh.ask("/batch", "batch-1", batch, timeout=60)
    with excused_if(answer.label == "504 application_timeout"):
        assert answer.label == "200"
    assert mesh.runs("batch-1") == 1
