"""Workers that stop or die."""
import itertools
import json
import os
import signal
import time

import pytest

from rig.mesh import Mesh
from rig.shell import require, run, together, until


def used_clients(mesh, count):
    clients = [mesh.client() for _ in range(count)]
    require(all(client.ask().status == 200 for client in clients), "a first request failed")
    return clients


@pytest.mark.both_tcps
def test_a_stopped_worker_is_reported_and_replaced_and_its_clients_are_reset():
    mesh = Mesh().up()
    stopped, spared = mesh.workers("a1")
    clients = [mesh.client_of_shard("a1", pid) for pid in [stopped] * 3 + [spared] * 3]
    os.kill(stopped, signal.SIGSTOP)
    assert until(lambda: "workers that answer" in str(mesh.local("a1")), 10, 0.05)
    assert together(lambda client: client.ask(timeout=5).label, clients) == ["reset"] * 3 + ["200"] * 3
    mesh.await_ready()
    assert len(mesh.workers("a1")) == 2 and stopped not in mesh.workers("a1")


def test_a_pause_of_the_whole_gateway_costs_no_worker():
    mesh = Mesh().up()
    workers = mesh.workers("a1")
    mesh.signal_all("a1", signal.SIGSTOP)
    time.sleep(4)
    mesh.signal_all("a1", signal.SIGCONT)
    time.sleep(1)
    assert mesh.workers("a1") == workers


@pytest.mark.both_tcps
def test_a_killed_workers_client_reads_a_reset_and_no_end_of_file():
    mesh = Mesh(extra="[gateway]\nworkers = 1\n").up()
    client, = used_clients(mesh, 1)
    os.kill(mesh.workers("a1")[0], signal.SIGKILL)
    failure = None
    try:
        client.sock.recv(1)
    except OSError as error:
        failure = error
    assert isinstance(failure, ConnectionResetError)


def test_no_request_or_reload_waits_for_the_reader_of_the_log_and_no_line_is_lost():
    os.mkfifo("access")
    reader = open(os.open("access", os.O_RDWR), "rb")
    mesh = Mesh(extra=f'[gateway]\nworkers = 1\naccess_log = "{os.path.abspath("access")}"\n').up()
    client, = used_clients(mesh, 1)
    assert all(time.sleep(0.03) or client.ask(f"/{n}/" + "a" * 2000).status == 200 for n in range(100))
    paths = (json.loads(line)["path"].split("/") for line in reader)
    assert list(itertools.islice((int(path[1]) for path in paths if len(path) == 3), 100)) == list(range(100))
    reader.close()
    mesh.install("a1")
    assert run(f"timeout 20 {mesh.command('a1')} reload", "a1").code == 0
    assert client.ask().status == 200
