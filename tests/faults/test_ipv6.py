"""A service on both families."""
import socket
import time

import pytest

from rig.client import ANONYMOUS, Pool, tally
from rig.mesh import Mesh, Service
from rig.network import SERVICE_IPV6, link
from rig.shell import background, inside, paced, require, sh, together, until


def two_sites(**settings):
    mesh = Mesh(sites={"s1": [link(1, prefer=200)], "s2": [link(2)]}, ipv6=True, **settings).up()
    require(until(lambda: len(mesh.router.routes("master6")) == 2, 20), "IPv6 is not announced")
    require(until(lambda: mesh.client(ipv6=True).ask_once(timeout=2).status == 200, 20), "IPv6 is not served")
    return mesh


def test_a_retry_over_the_other_family_is_replayed():
    mesh = two_sites(origins={"a": ["a1"], "b": ["b1"], "c": ["c1"]}, services=[Service(port=443, tls="tls")])
    for key, first_is_ipv6 in (("one", True), ("two", False)):
        first = mesh.client(ipv6=first_is_ipv6).ask_once(key=key)
        retry = mesh.client(ipv6=not first_is_ipv6).ask_once(key=key)
        assert (first.label, retry.label, retry.body, mesh.runs(key)) == ("200", "200 replay", first.body, 1)
    # Without a credential, the other family is just another address.
    labels = [mesh.client(ipv6=ipv6).ask_once(key="three", headers=ANONYMOUS).label for ipv6 in (True, False)]
    assert (labels, mesh.runs("three")) == (["200", "409 key_in_use"], 1)

    def echo_client(request):
        request.read_body()
        request.answer(200, request.headers.get("X-Forwarded-For", "").encode())
    mesh.handle_with(echo_client)
    assert mesh.client("3fff:1:2:3::4").ask_once().body == b"3fff:1:2:3::4"


@pytest.mark.both_tcps
def test_connections_outlive_a_hand_over_and_a_sites_death():
    mesh = two_sites()
    clients = [mesh.client(ipv6=n % 2 == 0) for n in range(20)]

    def all_are_served():
        answers = together(lambda client: client.ask("/pay?size=200000", timeout=30), clients)
        return tally(answers) == {"200": 20}
    require(all_are_served(), "the first requests failed")
    sockets = [client.sock for client in clients]
    mesh.must("restart a1")
    assert all_are_served()
    mesh.kill("s1")
    assert all_are_served()
    assert [client.sock for client in clients] == sockets


def test_an_idle_client_of_a_crashed_gateway_is_reset():
    mesh = two_sites()
    client = mesh.client(ipv6=True)
    require(client.ask().status == 200, "the first request failed")
    mesh.kill("a1")
    mesh.start("a1")
    assert until(client.was_closed, 30)


def test_a_download_finds_the_mtu_of_a_narrow_path():
    mesh = two_sites()
    sh("ip route replace 3fff::/20 via 2001:db8:c11::7 mtu lock 1280", "router")
    assert mesh.client(ipv6=True).ask_once("/pay?size=300000").label == "200"
    assert "Icmp6OutPktTooBigs 0" not in " ".join(sh("cat /proc/net/snmp6", "router").split())


def test_a_rule_blocks_an_ipv6_network():
    mesh = two_sites()
    mesh.must("rules add drop 3fff:bad::/32")
    time.sleep(2)
    assert [mesh.client(source).ask_once(timeout=2).label for source in ("3fff:bad:1::1", "3fff:bac::1")] == ["timeout", "200"]


def test_passthrough_names_an_ipv6_client():
    mesh = Mesh(services=[Service(), Service("mail", 25, (2525,), lines='protocol = "tcp"')], ipv6=True,
                extra="[gateway.service.mail]\nproxy_protocol = true\n")
    mesh.application(port=2525).stop()
    with inside("app-a"):
        listener = socket.create_server((mesh.address["app-a"], 2525))
    mesh.up()
    require(until(lambda: mesh.client(ipv6=True).ask_once(timeout=2).status == 200, 20), "IPv6 is not served")
    client = mesh.client("3fff:1::9", service=1).connect()
    client.sendall(b"HELO")
    listener.settimeout(10)
    header = b""
    while header[12:13] != b"\x21":  # a health check says LOCAL
        header = listener.accept()[0].recv(52, socket.MSG_WAITALL)
    ends = socket.inet_pton(socket.AF_INET6, "3fff:1::9") + socket.inet_pton(socket.AF_INET6, SERVICE_IPV6)
    assert header[13:] == b"\x21\0\x24" + ends + client.getsockname()[1].to_bytes(2, "big") + b"\0\x19"


@pytest.mark.slow
def test_a_flooder_that_moves_on_after_each_ban_has_its_48_banned():
    mesh = two_sites(cap=20)
    merchant, bans = Pool(source="100.64.1.1"), set()
    background(paced, 30, 200, lambda _: merchant.ask(timeout=3))  # so that there is no room in which to earn a history
    time.sleep(3)

    def is_banned(*prefixes):
        bans.update(rule["rule"].split()[1] for rule in mesh.json("rules list --list abusers")["rules"])
        return bans & set(prefixes)

    def flood(subnet):
        client = mesh.client(f"3fff:bad:1:{subnet}::1")
        while not bans & {f"3fff:bad:1:{subnet}::/64", "3fff:bad:1::/48"}:
            if client.ask(timeout=3).failure:
                time.sleep(0.1)
    for subnet in range(1, 7):
        background(flood, subnet)
        require(until(lambda: is_banned(f"3fff:bad:1:{subnet}::/64", "3fff:bad:1::/48"), 40, 0.3), f"no ban came after {bans}")
    assert "3fff:bad:1::/48" in bans
    assert until(lambda: mesh.client("3fff:bad:1:ffff::1").ask_once(timeout=2).label == "timeout", 10)
    assert until(lambda: mesh.client("3fff:bad:2::1").ask_once(timeout=2).status == 200, 30)
