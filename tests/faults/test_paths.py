"""Clients behind bad paths."""
import pytest

from rig.mesh import Mesh
from rig.network import drop
from rig.shell import sh


@pytest.mark.parametrize("mtu", [1300, pytest.param(576, marks=pytest.mark.open_bug("probing stops at segments of 1,024 bytes"))])
def test_a_small_path_mtu_works_without_icmp(mtu):
    mesh = Mesh().up()
    drop("router", "icmp type destination-unreachable", "output")
    sh(f"ip route add 100.64.1.0/24 via 198.51.100.7 mtu lock {mtu}", "router")
    assert mesh.client("100.64.1.1").ask("/pay?size=5000", "pay", timeout=20).label == "200"
