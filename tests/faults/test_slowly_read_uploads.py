"""An application that reads an upload slowly but steadily is not silent."""
import os
import signal
import socket
import time

import pytest

from rig.mesh import Mesh
from rig.shell import require, until


def force_detours(mesh):
    mesh.application("a").stop()
    require(until(lambda: mesh.local("a1")["proxy"]["healthy_applications"] == 0, 20), "its server still counts as healthy")


@pytest.mark.parametrize("origin", ["a", "b"], ids=["at_home", "on_a_detour"])
def test_an_upload_that_the_application_reads_steadily_does_not_time_out(origin):
    mesh = Mesh({"a": ["a1"], origin: [f"{origin}1"]}, extra="[gateway]\napplication_timeout_s = 3\n").up()
    client, batch = mesh.client_of("a1"), b"pay,500\n" * 150_000
    if origin != "a":
        force_detours(mesh)

    def work_through(request):
        request.has_read_body = True
        for _ in range(int(request.headers.get("Content-Length", 0)) // 10_000):
            request.rfile.read(10_000)
            time.sleep(0.1)
        request.answer(200, b"paid")
    # With so small a buffer, the server's acknowledgements show its progress until the last second.
    mesh.application(origin).socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32_768)
    mesh.handle_with(work_through)
    time.sleep(2)  # until no older connection rests in the gateway's pool
    answer = client.ask("/batch", "batch-1", batch, timeout=60)
    assert answer.label == "200"
    assert mesh.runs("batch-1") == 1


@pytest.mark.parametrize("frozen", [Mesh.pids, Mesh.workers], ids=["gateway", "shards"])
def test_a_detour_ends_although_the_host_that_times_it_has_frozen(frozen):
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}).up()
    client, pids = mesh.client_of("a1"), frozen(mesh, "b1")
    force_detours(mesh)

    def freeze_host(request):
        request.read_body()
        for pid in pids if request.key else ():
            os.kill(pid, signal.SIGSTOP)
        time.sleep(1)
        request.answer()
    mesh.handle_with(freeze_host)
    assert client.ask(key="pay", timeout=60).label == "502 outcome_unknown"
