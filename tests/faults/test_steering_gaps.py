"""Steering and Flowspec relieve a full link on little evidence, and a new leader knows the time."""
import re
import socket
import struct
import time
from pathlib import Path

import pytest

from rig.mesh import Mesh
from rig.network import SERVICE, SERVICE_IPV6, link
from rig.shell import background, inside, now, require, sh, until
from rig.sites import MachineMesh, announced, edge, take_flowspec


def with_a_plain_baseline(mesh):
    announced(mesh)
    Path("plan.json").write_text('{"format": 1, "plan": {}}')
    require(until(lambda: mesh.ctl("steering import plan.json").code == 0, 30), "the plan was refused")
    require(until(lambda: mesh.router.routes().get(1) == 0, 30), "the plan was not followed")


def start_shoppers(mesh, keep_alive=True):
    def shop(client):
        for _ in range(80):
            (client.ask if keep_alive else client.ask_once)(method="GET", timeout=20)
            time.sleep(1)
    for n in range(20):
        background(shop, mesh.client(f"100.{70 + n}.0.2"))
    time.sleep(10)


def flood(send, frame_bytes, mbit):
    """Calls send(n) for 90 s, at that many Mbit/s of wire."""
    began, sent = now(), 0
    while now() < began + 90:
        while sent < (now() - began) * mbit * 1e6 / 8 / (frame_bytes + 20):
            send(sent)
            sent += 1
        time.sleep(0.001)


def assert_is_relieved_of_a_flood(mesh, name):
    def load():
        return next(site for site in mesh.json("steering")["sites"] if site["name"] == name)["utilisation"]
    with inside("client"):
        out = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    out.bind(("100.65.0.9", 0))
    background(flood, lambda n: out.sendto(bytes(400), (SERVICE, 1024 + n % 50000)), 446, 12)  # to many ports, for ECMP
    require(until(lambda: load() > 0.7, 30, 0.5), "the flood is not seen")
    assert until(lambda: mesh.router.routes().get(1) != 0, 15, 0.5)


def test_sflow_from_a_sites_own_router_does_not_hide_its_full_uplink():
    links = {"mad-1": [edge(1, prefer=200)], "mad-2": [edge(2, prefer=200)], "ams": [link(3)], "fra": [link(4)]}
    mesh = MachineMesh({"mad": ["mad-1", "mad-2"]}, sites=links, gbps={"mad": 0.0041, "ams": 1, "fra": 1})
    # The provider's link to the router carries 4 Mbit/s, and the router's ports to the machines have room.
    sh("""tc qdisc add dev eth0 root handle 1: stab overhead 24 linklayer ethernet htb default 1
          tc class add dev eth0 parent 1: classid 1:1 htb rate 4mbit quantum 1600
          tc qdisc add dev eth0 parent 1:1 handle 2: pfifo limit 20""", "client")
    for n in (1, 2):
        mesh.router.narrow(n, 100)
    with_a_plain_baseline(mesh)
    for name in ("mad-1", "mad-2"):
        mesh.router.send_sflow(links[name][0], 1)
    start_shoppers(mesh)
    assert_is_relieved_of_a_flood(mesh, "mad")


def test_a_full_site_is_relieved_although_clients_send_one_request_a_connection():
    mesh = Mesh(sites={"s1": [link(1, prefer=200)], "s2": [link(2)], "s3": [link(3)]}, gbps={"s1": 0.004, "s2": 1, "s3": 1})
    mesh.router.narrow(1, 4)
    with_a_plain_baseline(mesh)
    mesh.router.send_sflow(mesh.sites["s1"][0], 1)
    start_shoppers(mesh, keep_alive=False)
    assert_is_relieved_of_a_flood(mesh, "s1")


def policers(mesh):
    """The bytes a second that each of the router's rules for TCP allows."""
    text = mesh.router.birdc("show route all table flows") + mesh.router.birdc("show route all table flows6")
    found = re.findall(r"flow\d \{ dst [^;]*; (?:proto|next header) 6; \}.*?0x80060000, (0x\w+)", text, re.S)
    return [struct.unpack("!f", int(rate, 16).to_bytes(4, "big"))[0] for rate in found]


def flood_with_tcp(target, frame_bytes, mbit):
    family, source, headers = (socket.AF_INET6, "3fff:bad::9", 78) if ":" in target else (socket.AF_INET, "100.65.0.9", 58)
    with inside("client"):
        out = socket.socket(family, socket.SOCK_RAW, socket.IPPROTO_TCP)
    out.bind((source, 0))
    reset = struct.pack("!HHIIBBHHH", 40000, 80, 1, 1, 5 << 4, 4, 1000, 0, 0) + bytes(frame_bytes - headers)
    flood(lambda _: out.sendto(reset, (target, 0)), frame_bytes, mbit)


@pytest.mark.parametrize("targets, frame_bytes", [([SERVICE, SERVICE_IPV6], 1000), ([SERVICE], 64)], ids=["both_families", "small_frames"])
def test_policers_pass_no_more_than_their_link_carries(targets, frame_bytes):
    """A link of 1 Mbit/s is offered 3. A router's policer counts whole Ethernet frames."""
    def share_of_the_link():
        return sum(policers(mesh)[:len(targets)]) * (frame_bytes + 20) / frame_bytes * 8 / 1e6
    mesh = Mesh(sites={"s1": [link(1, flowspec_rules=50)]}, gbps=0.001, ipv6=True)
    take_flowspec(mesh)
    mesh.router.narrow(1, 1)
    sh(f"""tc filter add dev r1 parent 1: protocol ipv6 prio 5 u32 match ip6 dst {SERVICE_IPV6}/128 flowid 1:1
           tc qdisc change dev r1 parent 1:1 handle 2: pfifo limit 100""", "router")
    announced(mesh)
    require(until(lambda: mesh.router.routes("master6"), 30), "IPv6 is not announced")
    for target in targets:
        background(flood_with_tcp, target, frame_bytes, 3 / len(targets))
    first = require(until(share_of_the_link, 60, 0.5), "the site asks for no policer")
    fits = until(lambda: 0 < share_of_the_link() <= 1, 15, 0.5)
    assert fits, f"they pass {first:.0%} of the link"


def test_a_new_leader_knows_how_long_ago_a_flood_was():
    """The age of the last overload, which times the baseline's return, is stored as that of a decision is."""
    def age():
        return max((decision["age_s"] for decision in mesh.local("c-1", "/v1/steering").get("decisions", [])), default=0)
    mesh = Mesh(sites={f"s{n}": [link(n)] for n in (1, 2, 3)}, gbps={"s1": 0.002, "s2": 1, "s3": 1})
    with_a_plain_baseline(mesh)
    start_shoppers(mesh)
    attack = mesh.router.flood(1400, 6, 60)
    require(until(lambda: mesh.router.routes().get(1) != 0, 60), "the site was not relieved")
    attack.terminate()
    time.sleep(20)
    before = require(until(age, 10), "the leader shows no decision")
    mesh.restart("c-1")
    after = until(age, 60)
    assert after >= before
