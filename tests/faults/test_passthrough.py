"""Connections that the gateway carries unopened, through reloads and its death. They happen to speak HTTP."""
import os
import signal
import time

import pytest

from rig.mesh import Mesh, Service
from rig.shell import require, until
from test_open_connections import change


def carried(name="mail", port=25, **settings):
    return Service(name, port=port, lines='protocol = "tcp"', **settings)


def open_to(mesh, service):
    client = mesh.client(service=service)
    require(until(lambda: client.ask().status == 200, 20), "no connection was carried")
    return client


@pytest.mark.both_tcps
def test_a_reload_ends_only_the_connections_of_a_service_that_is_gone_or_now_speaks_http():
    mesh = Mesh(services=[Service(), carried(), carried("gone", 26), carried("opened", 27)]).up()
    kept, gone, opened = (open_to(mesh, service) for service in (1, 2, 3))
    change(mesh, Service(), carried(servers=(8081,)), Service("opened", port=27))
    assert until(lambda: gone.was_closed() and opened.was_closed(), 10)
    time.sleep(1)
    assert kept.ask("/after").status == 200
    assert open_to(mesh, 1).ask("/after").status == 200
    assert [receipt.port for receipt in mesh.receipts if receipt.path == "/after"] == [8080, 8081]


def test_a_killed_shards_client_reads_a_reset_and_no_end_of_the_stream():
    mesh = Mesh(services=[Service(), carried()]).up()
    client = open_to(mesh, 1)
    for pid in mesh.workers("a1"):
        os.kill(pid, signal.SIGKILL)
    client.sock.settimeout(20)
    with pytest.raises(ConnectionResetError):
        client.sock.recv(1)


@pytest.mark.several_shards
def test_connections_that_cannot_be_evicted_do_not_save_a_hoarders():
    mesh = Mesh(services=[Service(), carried()], extra="[gateway]\nmax_connections = 100\n").up()
    open_to(mesh, 1).close()
    links = [mesh.client("100.64.1.1", service=1) for _ in range(40)]
    hoard = [mesh.client("100.64.1.2") for _ in range(15)]
    others = [mesh.client() for _ in range(42)]
    require(all(client.ask().status == 200 for client in links + hoard + others), "the gateway did not fill")
    assert until(lambda: any(client.was_closed() for client in hoard), 10)
    assert not any(client.was_closed() for client in links + others)
