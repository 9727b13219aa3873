"""Connections that must go on, and flow entries that must be given back."""
import socket
import time

import pytest

from rig.client import request_bytes, tally
from rig.mesh import Mesh, Service
from rig.shell import background, require, sh, until


def test_a_download_outlives_the_overflow_of_a_slow_lines_queue():
    mesh = Mesh().up()
    sh("tc qdisc add dev inside root tbf rate 64kbit burst 1600 limit 40000", "router")
    assert mesh.ask("/pay?size=150000", timeout=40).label == "200"


def test_downloads_that_share_a_slow_line_are_not_reset():
    mesh = Mesh().up()
    sh("tc qdisc add dev inside root tbf rate 128kbit burst 1600 limit 64000", "router")
    answers = []
    for _ in range(6):
        background(lambda: answers.append(mesh.ask("/pay?size=100000", timeout=60)))
    assert not until(lambda: "reset" in tally(answers), 40)


def test_a_port_is_used_again_at_once_after_an_aborted_download():
    mesh = Mesh().up()
    sh("tc qdisc add dev inside root tbf rate 20mbit burst 3000 limit 2000000", "router")
    answers = []
    for port in range(20000, 20400):
        old = mesh.client(source_port=port)
        old.connect().sendall(request_bytes("/pay?size=100000"))
        while 0 < len(old.sock.recv(2000, socket.MSG_PEEK)) < 2000:
            time.sleep(0.001)
        old.close()  # with bytes unread, so by a reset
        answers.append(mesh.client(old.source, source_port=port).ask_once())
    assert tally(answers) == {"200": 400}


@pytest.mark.several_shards
def test_a_client_that_never_closes_leaves_flow_entries_for_others():
    mesh = Mesh()
    mesh.flows = 1000
    mesh.up()
    kept = []
    for _ in range(1200):
        client = mesh.client("100.64.1.1")
        try:
            kept.append(client.connect().dup())
        except OSError:
            continue
        client.ask(headers={"Connection": "close"})
        time.sleep(0.01)
    require(len(kept) > 900, "the client was not served")
    assert tally(mesh.ask() for _ in range(20)) == {"200": 20}


def test_a_gateway_whose_disk_hangs_serves_requests_without_a_key():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]})
    sh("truncate -s 1G disk; mkfs.ext4 -q disk; mount -o loop disk state-a1")
    client = mesh.up().client_of("a1")
    other = mesh.client_of("a1")
    sh("fsfreeze -f state-a1")
    try:
        other.close()
        for _ in range(10):
            time.sleep(0.5)
            assert client.ask(timeout=3).label == "200"
    finally:
        sh("fsfreeze -u state-a1")


def test_a_site_carries_the_open_connections_of_a_service_that_has_moved():
    mesh = Mesh().up()
    client = mesh.client()
    require(client.ask().status == 200, "the client is not served")
    mesh.services = [Service(port=81)]
    mesh.init()
    mesh.reload("s1")
    assert client.ask(timeout=5).label == "200"
    assert not mesh.router.answers_syn(1, "100.64.1.1", port=80)
