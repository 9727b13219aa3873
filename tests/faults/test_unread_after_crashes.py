"""What a gateway's next run knows of unread requests, if the last packets before the crash were lost."""
import contextlib
import os
import signal
import socket
import time

import pytest
from servers import Server
from test_cap import CAP, excess_demand, fullest_second

from rig.client import Pool
from rig.mesh import Mesh, Service
from rig.network import drop, stop_dropping
from rig.shell import background, inside, paced, require, sh, until


def connect_from(port, server):
    """As the gateway's own connections do, when Linux gives them a port that it also used for another server."""
    with inside("a1"):
        connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    with contextlib.suppress(OSError):  # one of those has it already
        connection.bind(("", port))
        connection.connect(server)
    return connection


@pytest.mark.parametrize("ports", ["free", "shared"])
def test_permits_come_back_though_dead_shards_closes_were_lost(ports):
    mesh = Mesh(cap=CAP, own_applications=True, services=[Service(servers=(8080, 8081))], extra="[gateway]\nworkers = 4\n")
    server, _ = Server("threads"), Server("threads", 8081)
    mesh.up()
    with excess_demand(20):
        time.sleep(3)
        server.freeze()
        time.sleep(2)
        drop("app-a", "tcp dport 8080 tcp flags & fin == fin")
        for shard in mesh.workers("a1"):
            os.kill(shard, signal.SIGKILL)
            time.sleep(0.6)
        mesh.processes["a1"].kill()
        mesh.processes["a1"].wait()
        orphans = [line.split()[2:] for line in sh("ss -Htn state fin-wait-1 dport = 8080", "a1").splitlines()]
        require(orphans, "the shards left no connection")
        others = [connect_from(int(own.split(":")[1]), (far.split(":")[0], 8081)) for own, far in orphans if ports == "shared"]
        stop_dropping("app-a")
        time.sleep(5)
        server.thaw()
        time.sleep(0.5)
        mesh.start("a1")
    assert fullest_second() <= CAP
    assert until(lambda: mesh.local("a1")["cap"]["unread"] == 0, 20), (len(others), sh("ss -tano", "a1"))


def test_the_cap_holds_after_a_reboot_though_the_last_count_reached_no_other_node():
    mesh = Mesh(cap=CAP, own_applications=True, services=[Service(servers=(8080, 8081))],
                extra="[gateway.service.payments]\nexpect_continue = true\n")
    server, _ = Server("threads"), Server("threads", 8081)
    mesh.up()
    sh("sysctl net.ipv4.tcp_fin_timeout=1", "a1")
    pools, clients = [Pool() for _ in range(300)], [mesh.client() for _ in range(30)]
    for client in clients:
        client.ask()
    background(paced, 30, 5, lambda n: pools[n].ask("/pay?delay=0.3", timeout=8))
    time.sleep(3)
    server.freeze()
    time.sleep(1.5)
    background(clients[0].ask, "/pay?delay=2")
    time.sleep(0.4)
    drop("a1", f"meta l4proto udp ip daddr {mesh.address['s1']}", "output")
    for client in clients[1:]:
        background(client.ask, "/pay?delay=2")
    time.sleep(0.05)
    mesh.kill("a1", "c-1")
    stop_dropping("a1")
    sh("rm -rf /run/a1 state-a1/unread state-a1/unconfirmed")
    time.sleep(2)
    mesh.start("a1", "c-1")
    background(paced, 1.4 * CAP, 23, lambda n: pools[n % 300].ask("/pay?delay=0.3", timeout=8))
    time.sleep(20)
    server.thaw()
    time.sleep(3)
    assert fullest_second() <= CAP
