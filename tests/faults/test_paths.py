"""Clients behind bad paths."""
import time

import pytest

from rig.mesh import Mesh
from rig.network import drop, stop_dropping
from rig.shell import background, require, sh


@pytest.mark.parametrize("mtu", [1300, pytest.param(576, marks=pytest.mark.open_bug("probing stops at segments of 1,024 bytes"))])
def test_a_small_path_mtu_works_without_icmp(mtu):
    mesh = Mesh().up()
    drop("router", "icmp type destination-unreachable", "output")
    sh(f"ip route add 100.64.1.0/24 via 198.51.100.7 mtu lock {mtu}", "router")
    assert mesh.client("100.64.1.1").ask("/pay?size=5000", "pay", timeout=20).label == "200"


@pytest.mark.open_bug("a request that stands still for 4.1 s is reset")
def test_an_upload_outlives_a_pause_of_the_clients_own_network():
    mesh = Mesh().up()
    client = mesh.client()
    require(client.ask().status == 200, "the client is not served")
    drop("router", "tcp dport 80 ip length 1001-1500", "forward")
    background(lambda: (time.sleep(6), stop_dropping("router")))
    assert client.ask(body=b"x" * 5000, timeout=30).label == "200"
