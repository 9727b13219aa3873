"""Connections that must go on, and flow entries that must be given back."""
import time

from rig.client import tally
from rig.mesh import Mesh, Service
from rig.shell import require, sh


def test_a_download_outlives_the_overflow_of_a_slow_lines_queue():
    mesh = Mesh().up()
    sh("tc qdisc add dev inside root tbf rate 64kbit burst 1600 limit 40000", "router")
    assert mesh.ask("/pay?size=150000", timeout=40).label == "200"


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
