"""Nodes among other routing daemons, NATs and routers that are replaced."""
import json
import socket

import pytest

from rig.mesh import Mesh
from rig.network import add_host, link
from rig.open_bug import excused_if
from rig.shell import inside, require, sh, until


def bfd_is_up(mesh):
    return " Up " in mesh.router.birdc("show bfd sessions")


def mesh_with_bfd():
    return Mesh(sites={"s1": [link(1, bfd=True, bfd_interval_ms=3000, router="bfd on;")]})


def test_a_site_leaves_the_bfd_port_of_its_backhaul_to_another_daemon():
    mesh = mesh_with_bfd().up()
    require(until(lambda: bfd_is_up(mesh), 60), "BFD did not come up")
    listeners = [line.split()[3] for line in sh("ss -Hlun sport = :3784 or sport = :4784", "s1").splitlines()]
    assert listeners and all(listener.startswith("198.18.1.2") for listener in listeners)


def test_bfd_packets_that_have_passed_a_router_do_not_reach_bird():
    mesh = mesh_with_bfd().up()
    require(until(lambda: bfd_is_up(mesh), 60), "BFD did not come up")
    with inside("router"), socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as forger:
        for ttl, first_byte, size in ((50, 2 << 5, 24), (254, 2 << 5, 3000), (255, 3 << 5, 24)):
            forger.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, ttl)
            forger.sendto(bytes([first_byte]) + bytes(size - 1), ("198.18.1.2", 3784))
    require(until(lambda: "version mismatch (3)" in mesh.log("s1"), 30), "BIRD logs no bad packet")
    assert mesh.log("s1").count("Bad packet") == 1


def test_a_site_on_a_gateways_address_does_not_name_itself_by_it():
    mesh = Mesh()
    mesh.address["a1"] = mesh.address["s1"]
    mesh.init()
    mesh.router.start()
    mesh.start("s1")

    def session():
        return mesh.router.birdc("show protocols all l1")
    require(until(lambda: "Neighbor ID" in session(), 60), "the session did not come up")
    assert mesh.address["a1"] not in session()


def test_a_gateway_runs_behind_a_nat_that_holds_its_address():
    mesh = Mesh()
    public = mesh.address["a1"]
    sh("ip link delete to-a1")
    add_host("nat", public)
    sh(f"""sysctl -qw net.ipv4.ip_forward=1; ip link add vpc type veth peer name back netns a1
           ip address add 172.31.0.1/24 dev vpc; ip link set vpc up
           echo 'table ip nat {{
             chain inward {{ type nat hook prerouting priority -100; ip daddr {public} dnat to 172.31.0.5; }}
             chain outward {{ type nat hook postrouting priority 100; ip saddr 172.31.0.5 snat to {public}; }}
           }}' | nft -f -""", "nat")
    sh("ip address add 172.31.0.5/24 dev back; ip link set back up; ip route add 10.0.0.0/24 via 172.31.0.1", "a1")
    mesh.up()
    assert until(lambda: mesh.ask(key="pay", timeout=30).status == 200, 60)
    assert mesh.runs("pay") == 1


def test_a_block_of_the_backhauls_range_singles_out_no_node():
    mesh = Mesh().up()
    require(until(lambda: mesh.router.answers_syn(1, mesh.address["a1"]), 30), "the site answers no SYN")
    mesh.must("rules add drop 10.0.0.0/8")
    require(until(lambda: not mesh.router.answers_syn(1, "10.0.0.251"), 30), "the rule does not apply")

    def answered():
        """A stall answers nobody, so a free address comes before and after."""
        sources = ["11.0.0.1", *(mesh.address[name] for name in ("a1", "c-1", "s1")), "11.0.0.2"]
        return [source for source in sources if mesh.router.answers_syn(1, source)]
    assert until(lambda: answered() == ["11.0.0.1", "11.0.0.2"], 30)


@pytest.mark.open_bug("all lanes between two nodes share one pair of ports")
def test_a_site_spreads_a_gateways_shards_over_several_flows():
    Mesh.shards = 4
    mesh = Mesh().up()
    sh(f"""echo 'table ip seen {{
             set ports {{ type inet_service; flags dynamic; }}
             chain c {{ type filter hook input priority 0; ip saddr {mesh.address['s1']} udp dport 7400 add @ports {{ udp sport }}; }}
           }}' | nft -f -""", "a1")
    require(all(until(lambda: mesh.ask(timeout=30).status == 200, 60) for _ in range(20)), "a request failed")
    ports = json.loads(sh("nft -j list set ip seen ports", "a1"))["nftables"][1]["set"]["elem"]
    with excused_if(len(ports) == 1):
        assert len(ports) > 1
