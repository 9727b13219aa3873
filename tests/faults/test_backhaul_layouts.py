"""A site's rules against leaks must leave every way of reaching the mesh that its operator has chosen."""
import socket
from contextlib import suppress

import pytest

from rig.mesh import Mesh
from rig.shell import inside, require, sh, spawn, until
from test_backhaul import leaked, watch_transit


def lead_backhaul_through_the_transit(mesh):
    sh("ip link del to-s1; ip link add to-router up master hub type veth peer name back netns router")
    sh("ip address add 10.0.0.2/24 dev back; ip link set back up; ip route add 192.0.2.0/24 via 198.18.1.2", "router")
    for host in (None, "a1", "c-1"):
        sh("ip route add default via 10.0.0.2", host)
    sh("ip route add default via 198.18.1.1", "s1")


def route_each_node_by_the_uplink(mesh, *names):
    mesh.address["s1"] = "192.0.2.1"
    sh("ip address add 192.0.2.1/32 dev lo", "s1")
    for name in names:
        sh(f"ip route add {mesh.address[name]}/32 via 198.18.1.1", "s1")


def assert_works(mesh):
    assert [mesh.ask(key="pay").label for _ in range(2)] == ["200", "200 replay"]
    mesh.must("rules add drop 100.65.0.9/32 --force")
    assert until(lambda: not mesh.router.answers_syn(1, "100.65.0.9"), 5)


@pytest.mark.parametrize("layout", ["on_the_uplink", "on_a_loopback"])
def test_a_backhaul_may_share_the_uplink(layout):
    mesh = Mesh()
    lead_backhaul_through_the_transit(mesh)
    mesh.address["s1"] = "198.18.1.2"
    if layout == "on_a_loopback":
        route_each_node_by_the_uplink(mesh, "a1", "c-1")
    assert_works(mesh.up())


def test_a_site_may_reach_a_gateway_through_nat():
    mesh = Mesh()
    gateway, outside = mesh.address["a1"], "10.0.0.200"
    sh(f"ip address add {outside}/24 dev back", "a1")
    for host, hook, rule in [("s1", "output priority -100", f"ip daddr {gateway} dnat to {outside}"),
                             ("a1", "prerouting priority -100", f"ip daddr {outside} dnat to {gateway}")]:
        sh(f"echo 'table ip nat {{ chain c {{ type nat hook {hook}; {rule}; }}; }}' | nft -f -", host)
    assert_works(mesh.up())


@pytest.mark.parametrize("layout", ["same_address", "own_address", "by_the_uplink"])
def test_a_controller_may_run_on_a_sites_host(layout):
    mesh = Mesh()
    if layout == "by_the_uplink":
        lead_backhaul_through_the_transit(mesh)
        route_each_node_by_the_uplink(mesh, "a1")
        mesh.extra = 'trusted = ["10.0.0.1/32"]\n'  # the operator comes through the filter
    mesh.address["c-1"] = {"same_address": mesh.address["s1"], "own_address": "10.0.0.200", "by_the_uplink": "192.0.2.2"}[layout]
    sh(f"ip address add {mesh.address['c-1']}/32 dev lo", "s1")
    mesh.init()
    mesh.router.start()
    mesh.install("c-1")
    spawn("c-1", f"{mesh.command('c-1')} controller", "s1")
    mesh.start("a1", "s1")
    assert_works(mesh.await_service())


def test_a_node_on_a_sites_host_sends_by_an_uplink_only_while_that_is_routed_to_another_node():
    mesh = Mesh().up()
    watch_transit()
    own, route = mesh.address["c-1"], f"{mesh.address['a1']}/32 via 198.18.1.1"
    sh(f"ip address add {own}/32 dev lo", "s1")

    def leaves():
        before = leaked()
        with inside("s1"), socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as udp, suppress(PermissionError):
            udp.bind((own, 0))
            udp.sendto(b"?", ("198.51.100.7", 9))
            return until(lambda: leaked() > before, 1)
        return False
    assert not until(leaves, 2)
    sh(f"ip route add {route}", "s1")
    require(until(leaves, 10), "the uplink was not allowed")
    sh(f"ip route del {route}", "s1")
    assert until(lambda: not leaves(), 10)
