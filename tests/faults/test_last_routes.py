"""No drain, stale profile or long configuration takes the last route, or leads clients to a site that cannot serve them."""
import json
import time

import pytest

from rig.client import tally
from rig.mesh import Mesh, Service
from rig.network import link
from rig.shell import require, together, until
from rig.sites import MachineMesh, announced, edge, flow_rules, is_served, take_flowspec


def site_of(mesh, name):
    return next(site for site in mesh.json("steering")["sites"] if site["name"] == name)


def command(mesh, words):
    require(until(lambda: mesh.ctl(words).code == 0, 20), f"{words} was refused")


def add_a_service(mesh, *sites):
    mesh.services.append(Service("refunds", 8443, (8081,)))
    mesh.init()
    mesh.reload("c-1", "a1", *sites)
    require(until(lambda: is_served(mesh, service=1), 30), "the new service is not served")


def test_a_machine_from_a_closed_site_does_not_drain_the_site_that_it_joins():
    mesh = announced(MachineMesh({"old": ["box-1"], "new": ["box-2", "box-3"]}, sites={f"box-{n}": [edge(n)] for n in (1, 2, 3)}))
    command(mesh, "drain old")
    require(until(lambda: 1 not in mesh.router.routes(), 10), "the site did not withdraw")
    mesh.stop("box-1")
    links = mesh.sites.pop("box-1")
    del mesh.groups["old"]
    mesh.init()
    mesh.reload()
    mesh.await_service()
    others = mesh.nodes()
    mesh.sites["box-1"] = links
    mesh.groups["new"].append("box-1")
    mesh.init()
    mesh.reload(*others)
    mesh.install("box-1")
    mesh.start("box-1")
    assert until(lambda: len(mesh.router.routes()) == 3, 20)
    assert not until(lambda: len(mesh.router.routes()) < 3, 3)
    assert is_served(mesh) and not site_of(mesh, "new")["drained"]


def test_undrain_brings_back_a_machine_that_has_become_a_site():
    mesh = announced(MachineMesh({"mad": ["box-1", "box-2"]}, sites={f"box-{n}": [edge(n)] for n in (1, 2)}))
    command(mesh, "drain box-2")
    mesh.kill("box-2", wipe=True)
    mesh.groups["mad"].remove("box-2")
    mesh.init()
    mesh.reload("c-1", "a1", "box-1")
    mesh.install("box-2")
    mesh.start("box-2")
    mesh.await_ready()
    command(mesh, "undrain box-2")
    assert until(lambda: 2 in mesh.router.routes(), 15)


def test_a_machines_drain_counts_the_load_that_a_drained_site_is_about_to_hand_it():
    mesh = announced(MachineMesh({"mad": ["mad-1", "mad-2"]}, gbps={"ams": 0.02, "mad": 0.01},
                                 sites={"ams": [link(3, prefer=200, graceful_shutdown_s=10)], "mad-1": [edge(1)], "mad-2": [edge(2)]}))
    mesh.router.flood(1400, 8, 120)  # fits both machines of mad, and not one
    require(until(lambda: site_of(mesh, "ams")["utilisation"] > 0.35, 15), "the load is not seen")
    time.sleep(3)
    command(mesh, "drain ams")
    time.sleep(3)
    code, text = mesh.ctl("drain mad-2")
    assert code != 0 and "would not fit" in text


def test_a_machines_drain_does_not_take_the_last_ipv6_route():
    def two_sessions(n):
        return [edge(n, address=[f"198.18.{n}.1", f"2001:db8:{n}::1"], local_address=[f"198.18.{n}.2", f"2001:db8:{n}::2"])]
    mesh = MachineMesh({"mad": ["mad-1", "mad-2"]}, sites={f"mad-{n}": two_sessions(n) for n in (1, 2)}, ipv6=True)
    mesh.router.config = mesh.router.config.partition("protocol bgp")[0] + "".join(
        f"protocol bgp l{n + more} {{ local {net}1 as 64601; neighbor {net}2 as 64512; {family} {{ import all; export none; }}; }}\n"
        for n in (1, 2) for more, net, family in ((0, f"198.18.{n}.", "ipv4"), (60, f"2001:db8:{n}::", "ipv6")))
    announced(mesh)
    require(until(lambda: len(mesh.router.routes("master6")) == 2, 20), "an IPv6 route is missing")
    mesh.router.birdc("disable l62")
    time.sleep(4)
    code, text = mesh.ctl("drain mad-1")
    assert code != 0 and "IPv6" in text
    mesh.must("drain mad-2")
    assert until(lambda: list(mesh.router.routes()) == [1], 10) and is_served(mesh, ipv6=True)


@pytest.mark.parametrize("groups", [{}, {"mad": ["s1", "s2"]}], ids=["site", "machine"])
def test_one_that_returns_without_a_new_service_announces_only_once_reloaded(groups):
    mesh = announced(MachineMesh(groups, sites={"s1": [edge(1)], "s2": [edge(2, prefer=200)]}))
    mesh.kill("s2")
    add_a_service(mesh, "s1")
    clients = [mesh.client(service=1) for _ in range(20)]
    require(tally(client.ask() for client in clients) == {"200": 20}, "its clients are not served")
    mesh.start("s2")
    require(until(lambda: mesh.local("s2").get("lacks") == [], 30), "it did not start")
    assert not until(lambda: list(mesh.router.routes()) != [1], 6)
    assert tally(together(lambda client: client.ask(), clients)) == {"200": 20}
    assert "does not know the service at 203.0.113.1:8443" in mesh.ctl("status").text
    assert mesh.ctl("drain s1").code != 0
    mesh.reload("s2")
    assert until(lambda: 2 in mesh.router.routes(), 15)
    assert tally(together(lambda client: client.ask(), clients)) == {"200": 20}


def drops_port(rule, port):
    ranges = [part.split("..") for part in rule.partition("dport ")[2].rstrip(";").split(",") if part]
    return any(int(ends[0]) <= port <= int(ends[-1]) for ends in ranges)


def test_a_drained_machine_does_not_have_the_router_drop_a_new_service():
    mesh = MachineMesh({"mad": ["mad-1", "mad-2"]}, sites={f"mad-{n}": [edge(n, flowspec_rules=50)] for n in (1, 2)})
    take_flowspec(mesh)
    announced(mesh)
    command(mesh, "drain mad-2")
    mesh.stop("mad-2")
    add_a_service(mesh, "mad-1")
    mesh.start("mad-2")
    require(until(lambda: "[l2 " in mesh.router.birdc("show route table flows"), 30), "the machine asks for no filter")
    assert not until(lambda: [rule for rule in flow_rules(mesh) if drops_port(rule, 8443)], 2)
    assert any(drops_port(rule, 8444) for rule in flow_rules(mesh))


def test_a_site_with_many_prefixes_and_flowspec_neighbours_stays_announced():
    mesh = Mesh(sites={"s1": [link(n, flowspec_rules=200) for n in range(1, 11)]}, ipv6=True)
    more = [f"198.19.{n}.0/24" for n in range(14)] + [f"2001:db8:5e{n:02x}::/48" for n in range(14)]
    mesh.edit = lambda text: text.replace("prefixes = [", f"prefixes = {json.dumps(more)[:-1]}, ")
    take_flowspec(mesh)
    mesh.init()
    mesh.router.start()
    mesh.start(*mesh.nodes())
    require(until(lambda: "drop junk" in mesh.ctl("steering").text, 60), "the leader asks for no filter")
    assert until(lambda: flow_rules(mesh) and len(mesh.router.routes()) == 10 and is_served(mesh), 20)
    assert not until(lambda: len(mesh.router.routes()) < 10, 6)


@pytest.mark.parametrize("first, then", [("c-1", "box"), ("box", "c-1")], ids=["controller_first", "site_first"])
@pytest.mark.parametrize("order, lift", [("drain old", "undrain new"), ("steering pin withdraw old/edge", "steering unpin new/carrier")],
                         ids=["drain", "pin"])
def test_a_command_follows_a_site_and_a_neighbour_to_their_new_names(order, lift, first, then):
    mesh = announced(MachineMesh({"old": ["box"]}, sites={"s1": [link(1)], "box": [edge(2)]}))
    command(mesh, order)
    require(until(lambda: 2 not in mesh.router.routes(), 10), "the link is still announced")
    mesh.groups = {"new": ["box"]}
    mesh.sites["box"][0]["name"] = "carrier"
    mesh.init()
    for names in (["a1", "s1", first], [then]):
        mesh.reload(*names)
        assert not until(lambda: 2 in mesh.router.routes(), 4)
    command(mesh, lift)
    assert until(lambda: 2 in mesh.router.routes(), 15)
