"""Workers that stop or die."""
import os
import signal
import time

from rig.client import tally
from rig.mesh import Mesh
from rig.shell import background, require, together, until


def used_clients(mesh, count):
    clients = [mesh.client() for _ in range(count)]
    require(all(client.ask().status == 200 for client in clients), "a first request failed")
    return clients


def test_a_stopped_worker_is_reported_and_replaced_and_its_clients_are_reset():
    mesh = Mesh().up()
    clients, stopped = used_clients(mesh, 6), mesh.workers("a1")[0]
    os.kill(stopped, signal.SIGSTOP)
    assert until(lambda: "workers that answer" in str(mesh.local("a1")), 10, 0.05)
    assert tally(together(lambda client: client.ask(timeout=5), clients)) == {"200": 3, "reset": 3}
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


def test_a_worker_that_waits_for_its_log_is_not_killed():
    os.mkfifo("access")
    reader = os.open("access", os.O_RDWR)
    mesh = Mesh(extra=f'[gateway]\nworkers = 1\naccess_log = "{os.path.abspath("access")}"\n').up()
    client, = used_clients(mesh, 1)

    def read_late():
        time.sleep(7)
        while os.read(reader, 65536):
            pass
    background(read_late)
    answers = [time.sleep(0.01) or client.ask("/" + "a" * 2000, timeout=15) for _ in range(100)]
    assert tally(answers) == {"200": 100}
    require(max(answer.took for answer in answers) > 3, "the worker never had to wait")
