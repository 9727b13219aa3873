"""A site announces, and stands in for, the families that it serves: all of them, and no other."""
import time

import pytest

from rig.client import tally
from rig.mesh import Mesh, Service
from rig.network import link
from rig.shell import background, require, sh, together, until
from rig.sites import announced, is_served


def session(mesh, site):
    return mesh.local(site)["bgp"]["sessions"][0]


def three_sites(**settings):
    return Mesh(sites={"s1": [link(1, prefer=300)], "s2": [link(2)], "s3": [link(3, prefer=200)]}, **settings)


def answers_after_losing_s1(mesh, clients):
    """The site dies while they wait, and have nothing to send."""
    require(tally(client.ask() for client in clients) == {"200": len(clients)}, "the clients are not served")

    def lose_the_site():
        until(lambda: all(mesh.runs(f"k{n}") for n in range(len(clients))), 10)
        time.sleep(0.5)  # the requests are acknowledged
        mesh.kill("s1")
    background(lose_the_site)
    return tally(together(lambda n: clients[n].ask("/pay?delay=3", f"k{n}", timeout=40), range(len(clients))))


def test_waiting_ipv6_clients_outlive_their_site_though_the_nearest_has_only_ipv4():
    mesh = three_sites(ipv6=True)
    mesh.router.config = mesh.router.config.replace("ipv6 { import filter { bgp_local_pref = 100; accept; }; export none; };", "")
    sh("sysctl -qw net.ipv6.conf.r2.disable_ipv6=1", "router")
    announced(mesh)
    require(until(lambda: set(mesh.router.routes("master6")) == {1, 3}, 20), "an IPv6 route is missing")
    assert answers_after_losing_s1(mesh, [mesh.client(ipv6=n < 20) for n in range(30)]) == {"200": 30}


def test_waiting_clients_outlive_their_site_though_the_nearest_lacks_their_prefix():
    mesh = announced(three_sites())
    mesh.services.append(Service("refunds", 8443, (8081,), address="198.19.0.1"))
    mesh.edit = lambda text: text.replace("prefixes = [", 'prefixes = ["198.19.0.0/24", ')
    mesh.init()
    mesh.reload("c-1", "a1", "s1", "s3")
    require(until(lambda: is_served(mesh, service=1), 30), "the new service is not served")
    assert answers_after_losing_s1(mesh, [mesh.client(service=1) for _ in range(20)]) == {"200": 20}


def test_a_site_that_gains_ipv6_while_no_controller_leads_announces_it_only_once_it_serves_it():
    mesh = Mesh(sites={"s1": [link(1, prefer=200)], "s2": [link(2)]}, origins={"a": ["a1"], "b": ["b1"], "c": ["c1"]}, ipv6=True)
    mesh.router.ipv6 = False
    announced(mesh)
    mesh.router.ipv6 = True
    mesh.init()
    mesh.reload("c-1", "a1", "b1", "c1", "s2")
    require(until(lambda: is_served(mesh, ipv6=True) and mesh.local("s2").get("lacks") == [], 60), "s2 does not serve IPv6")
    mesh.kill("c-1")
    mesh.reload("s1")
    require(until(lambda: mesh.local("s1").get("bgp", {}).get("handover_error"), 60), "its restart did not fail")
    assert is_served(mesh, ipv6=True)
    mesh.start("c-1")
    assert until(lambda: 1 in mesh.router.routes("master6") and is_served(mesh, ipv6=True), 90)


@pytest.mark.parametrize("address", ["late", "changed"])
def test_ipv6_is_announced_with_the_address_that_the_interface_has_now(address):
    mesh = Mesh(ipv6=True)
    if address == "late":
        sh("ip address del 2001:db8:1::2/64 dev up1", "s1")
    mesh.init()
    mesh.router.start()
    mesh.start(*mesh.nodes())  # Not up(), since a mesh without an IPv6 route is not ready.
    require(until(mesh.router.routes, 60), "the site does not announce")
    if address == "changed":
        sh("ip address del 2001:db8:1::2/64 dev up1", "s1")
    assert until(lambda: session(mesh, "s1")["lacks"] == "ipv6", 10)
    sh("ip address add 2001:db8:1::3/64 dev up1", "s1")
    assert until(lambda: "2001:db8:1::3" in mesh.router.birdc("show route table master6") and is_served(mesh, ipv6=True), 15)
    assert session(mesh, "s1")["lacks"] is None
    assert "is down" not in mesh.log("s1")


def test_a_neighbours_shutdown_message_costs_no_family():
    mesh = announced(Mesh(ipv6=True))
    mesh.router.birdc("""'disable l1 "Maintenance on Port Channel 5"'""")  # RFC 9003
    require(until(lambda: not session(mesh, "s1")["established"], 10), "the session stayed up")
    mesh.router.birdc("enable l1")
    require(until(lambda: session(mesh, "s1")["exporting"], 30), "the session did not return")
    assert until(lambda: session(mesh, "s1")["lacks"] is None, 5)
