"""A change of rules does no more, and no less, than its operator asked."""
import time
from pathlib import Path

import pytest

from rig.client import tally
from rig.mesh import Mesh
from rig.network import link
from rig.shell import background, now, paced, require, sh, together, until
from test_countries import mmdb


def sources(mesh, name):
    return sorted(entry["rule"].split()[1] for entry in mesh.json(f"rules list --list {name}")["rules"])


@pytest.mark.parametrize("text, column", [("user,ip,last_ip\nbob,11.0.0.4,11.0.0.4\neve,23.4.5.6,185.1.2.3\n", "ip"),
                                          ("n,attacker,victim\n1,11.0.0.4,11.0.0.7\n2,23.4.5.6,185.1.2.3\n", "attacker")],
                         ids=["by_its_heading", "by_its_first_row"])
def test_a_named_column_is_not_joined_with_the_next_into_a_range(text, column):
    mesh = Mesh().up()
    Path("feed").write_text(text)
    code, said = mesh.ctl(f"rules sync feed feed --column {column}")
    assert code == 2 and "--column 2-2" in said and not sources(mesh, "feed")
    mesh.must("rules sync feed feed --column 2-2")
    assert sources(mesh, "feed") == ["11.0.0.4/32", "23.4.5.6/32"]


def test_a_wide_rule_that_cuts_off_every_connection_needs_force():
    """Sixty open connections come from three merchants."""
    mesh = Mesh().up()
    clients = [mesh.client(f"100.{70 + n % 3}.0.2") for n in range(60)]
    require(tally(client.ask() for client in clients) == {"200": 60}, "the clients were not served")
    time.sleep(5)
    Path("bogons.txt").write_text("100.64.0.0/10\n")
    print(mesh.must("rules diff bogons bogons.txt"))
    code, _ = mesh.ctl("rules sync bogons bogons.txt")
    time.sleep(2)
    assert (code, tally(together(lambda client: client.ask(timeout=2), clients))) == (2, {"200": 60})


def test_a_block_outlasts_a_brief_protection_of_its_network():
    mesh = Mesh().up()
    mesh.must("rules add --list fraud drop 11.0.5.5")
    mesh.must("rules add --list protected allow 11.0.0.0/16 for 3s")
    require(until(lambda: mesh.router.answers_syn(1, "11.0.5.5"), 2), "the protection does not work")
    require(until(lambda: not sources(mesh, "protected"), 15), "the protection did not expire")
    time.sleep(2)
    assert (len(sources(mesh, "fraud")), mesh.router.answers_syn(1, "11.0.5.5")) == (1, False)


def test_a_sync_removes_an_older_allow_rule_for_a_protected_entry():
    """A list of allowed addresses becomes a list of blocked ones, while one of them is protected for a few seconds."""
    mesh = Mesh().up()
    Path("list.txt").write_text("11.0.0.1\n11.0.0.2\n")
    mesh.must("rules add drop 11.0.0.0/24")
    mesh.must("rules sync resellers list.txt allow")
    mesh.must("rules add --list protected allow 11.0.0.2 for 4s")
    print(mesh.must("rules sync resellers list.txt drop"))
    require(until(lambda: "protected" not in mesh.must("rules list"), 20), "the protection does not end")
    time.sleep(2)
    assert not mesh.router.answers_syn(1, "11.0.0.2"), mesh.must("rules list --list resellers")


def test_a_list_that_takes_twenty_seconds_to_spread_withdraws_no_site():
    mesh = Mesh(sites={"s1": [link(1)], "s2": [link(2)]}, ipv6=True).up()
    sh("tc qdisc add dev back root tbf rate 33mbit burst 256kb latency 100ms", "c-1")
    Path("feed.txt").write_text("".join(f"2400:{n >> 16:x}:{n & 65535:x}::/48\n" for n in range(800000)))
    version, began, arrived = mesh.json("rules sync feed feed.txt --no-wait")["version"], now(), []

    def watch():
        if until(lambda: all(mesh.local(site, "/v1/lease").get("enforced", 0) >= version for site in mesh.sites), 29, 0.3):
            arrived.append(round(now() - began, 1))
    background(watch)
    samples = paced(5, 30, lambda n: (len(mesh.router.routes()), mesh.ask(key=f"pay-{n}", timeout=2)))
    dark, answers = [n / 5 for n, (routes, _) in enumerate(samples) if routes == 0], tally(answer for _, answer in samples)
    print(f"every site had it after {arrived} s; none announced from {dark[:1]} to {dark[-1:]} s; payments: {answers}")
    require(arrived, "the list took over 29 s to spread")
    assert (len(dark), answers) == (0, {"200": 150})


def test_a_country_keeps_its_ipv6_networks_when_a_timer_syncs_with_an_older_profile():
    """The timer's copy of the user's profile is from before the mesh had IPv6."""
    mesh = Mesh(ipv6=True)
    mesh.router.ipv6 = False
    mesh.init()
    sh("cp -r profiles/admin timer")
    mesh.router.ipv6 = True
    mesh.up()
    antarctica = {"country": {"iso_code": "AQ"}}
    Path("geo.mmdb").write_bytes(mmdb({"11.0.0.0/16": antarctica, "3fff:a::/32": antarctica}, 6))
    mesh.must("rules sync embargo geo.mmdb --select AQ")
    require(len(sources(mesh, "embargo")) == 2, "the first sync lacks a family")
    print(sh(f"{mesh.program} --config timer rules sync embargo geo.mmdb --select AQ || true"))
    time.sleep(2)
    assert (sources(mesh, "embargo"), mesh.client("3fff:a::2").ask_once(timeout=2).status) == (["11.0.0.0/16", "3fff:a::/32"], 0)


def test_a_suspended_block_is_explained_and_can_be_removed():
    mesh = Mesh().up()
    mesh.must("rules add drop 11.0.5.5")
    mesh.must("rules add --list protected allow 11.0.0.0/16")
    explained = mesh.json("explain 11.0.5.5")
    assert (explained["verdict"], [rule["effect"] for rule in explained["rules"]]) == ("allow", ["outranked", "decides"])
    mesh.must("rules remove 11.0.5.5")
    assert not sources(mesh, "manual")
