"""No packet to or from a hidden address leaves a site by an uplink, whether or not its daemon runs."""
import re
import socket
import time
from contextlib import suppress

import pytest

from rig.client import tally
from rig.mesh import Mesh
from rig.packaged import PackagedMesh
from rig.shell import inside, require, sh, together, until


def watch_transit():
    """Gives the site default routes by its uplink. The transit counts the packets for or from the backhaul."""
    sh("ip route add default via 198.18.1.1 metric 100; ip -6 route add default via 2001:db8:1::1 metric 2000", "s1")
    counters = "".join(f"ip {end} 10.0.0.0/24 counter; ip6 {end} fd00::/64 counter; " for end in ("saddr", "daddr"))
    sh(f"echo 'table inet seen {{ chain c {{ type filter hook prerouting priority 0; {counters} }}; }}' | nft -f -", "router")


def leaked():
    return sum(map(int, re.findall(r"packets (\d+)", sh("nft list table inet seen", "router"))))


def send(host, address):
    """A datagram to a closed port, which draws an ICMP error."""
    with inside(host), socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET, socket.SOCK_DGRAM) as udp:
        with suppress(PermissionError):
            udp.sendto(b"?", (address, 9))
    time.sleep(0.2)


@pytest.mark.parametrize("network, end", [("10.0.0.0/24", Mesh.kill), ("10.0.0.0/24", Mesh.stop), ("fd00::/64", Mesh.kill)],
                         ids=["dead", "stopped", "ipv6"])
def test_a_site_without_its_backhaul_route_sends_no_gateways_address_to_the_transit(network, end):
    mesh = Mesh()
    if ":" in network:
        sh("ip address add fd00::1/64 dev hub nodad")
        for name in mesh.nodes():
            mesh.address[name] = mesh.address[name].replace("10.0.0.", "fd00::")
            sh(f"ip address add {mesh.address[name]}/64 dev back nodad", name)
    watch_transit()
    mesh.up()
    sh(f"ip route del {network}", "s1")
    end(mesh, "s1")
    time.sleep(4)
    send("a1", mesh.address["s1"])
    assert leaked() == 0


def test_no_thread_of_a_site_sends_its_clients_packets_to_the_transit():
    mesh = Mesh()
    sh("ethtool -L up1 rx 2", "s1")
    mesh.up()
    threads = sh(f"cat /proc/{mesh.processes['s1'].pid}/task/*/comm").split()
    require(threads.count("seawall-forward") == 2, "the site has no second thread")
    watch_transit()
    clients = [mesh.client() for _ in range(30)]
    require(tally(client.ask() for client in clients) == {"200": 30}, "the clients are not served")

    def forwarded():
        return mesh.metrics("s1")['site_client_packets_total{outcome="forwarded"}']
    sh("ip route del 10.0.0.0/24", "s1")
    before = forwarded()
    together(lambda client: client.ask(timeout=3), clients)
    require(forwarded() >= before + 30, "the site did not forward the requests")
    assert leaked() == 0


def test_no_route_that_merely_covers_the_backhaul_takes_its_addresses_to_the_transit():
    mesh = Mesh().up()
    watch_transit()
    sh("ip route add 10.0.0.0/8 via 198.18.1.1; ip route del 10.0.0.0/24; sysctl net.ipv4.ip_forward=1", "s1")
    sh(f"ip route add 198.18.1.0/24 via {mesh.address['s1']}; ip route add 198.51.100.0/24 via {mesh.address['s1']}", "app-a")
    time.sleep(1)
    send("s1", mesh.address["app-a"])
    send("app-a", "198.51.100.7")
    send("app-a", "198.18.1.1")
    assert leaked() == 0


def test_a_reload_hides_a_new_gateway_and_keeps_hiding_a_former_one():
    mesh = Mesh(origins={"a": ["a1", "a2"]}).up()
    watch_transit()
    sh("ip route del 10.0.0.0/24", "s1")
    mesh.origins = {"a": ["a1", "a3"]}
    mesh.init()
    mesh.reload("s1")
    time.sleep(1)
    mesh.kill("s1")
    for name in ("a2", "a3"):
        send(name, mesh.address["s1"])
    assert leaked() == 0


def test_a_restart_into_a_new_profile_hides_its_new_gateway():
    mesh = Mesh().up()
    watch_transit()
    mesh.origins = {"a": ["a1", "a2"]}
    mesh.address["a2"] = "10.0.0.200"
    sh("ip route add 10.0.0.128/25 via 198.18.1.1", "s1")
    mesh.init()
    mesh.install("s1")
    mesh.must("restart s1")
    assert leaked() == 0


def test_a_site_puts_its_rules_back_after_a_firewall_has_flushed_them():
    mesh = Mesh().up()
    watch_transit()
    sh("nft flush ruleset", "s1")
    until(lambda: sh("nft list tables", "s1"), 10)
    mesh.kill("s1")
    sh("ip route del 10.0.0.0/24", "s1")
    send("a1", mesh.address["s1"])
    assert leaked() == 0


@pytest.mark.parametrize("route", ["dev spare1", "nexthop dev spare1 nexthop dev spare2"], ids=["one", "multipath"])
def test_a_site_follows_its_backhaul_route_to_other_interfaces(route):
    mesh = Mesh().up()
    for name in ("spare1", "spare2"):
        sh(f"ip link add to-{name} up master hub type veth peer name {name} netns s1; ip -n s1 link set {name} up")
    sh(f"ip route replace 10.0.0.0/24 {route}", "s1")
    assert until(lambda: mesh.ask(timeout=2).status == 200, 20)


def test_the_package_hides_the_gateways_from_boot_until_it_is_removed():
    with PackagedMesh(packaged=["s1"]) as mesh:
        mesh.up()
        watch_transit()
        mesh.must_shell("s1", "systemctl disable --now seawall-site")
        # What a boot does: the kernel begins without rules, and systemd starts what comes before the network.
        sh("nft flush ruleset", "s1")
        early = set(mesh.must_shell("s1", "systemctl show -P Wants sysinit.target").split())
        early &= set(mesh.must_shell("s1", "systemctl show -P After network-pre.target").split())
        for unit in early:
            mesh.must_shell("s1", f"systemctl restart {unit}")
        sh("ip route del 10.0.0.0/24", "s1")
        send("a1", mesh.address["s1"])
        assert leaked() == 0
        mesh.must_shell("s1", "dpkg --remove seawall")
        assert not sh("nft list tables", "s1")
