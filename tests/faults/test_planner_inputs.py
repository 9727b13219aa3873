"""What the planner is told, and what it remembers."""
import os
import time
from pathlib import Path

import pytest

from rig.mesh import Mesh
from rig.network import link
from rig.shell import background, paced, require, run, sh, spawn, until


def first_link(mesh):
    return mesh.json("steering")["sites"][0]["links"][0]


def keep_asking(mesh, seconds):
    background(paced, 10, seconds, lambda n: mesh.client(f"100.{64 + n % 8}.0.7").ask_once(timeout=1))


def test_a_graceful_withdrawal_does_not_get_the_route_damped():
    beside_frr = {"router": "strict bind;"}
    mesh = Mesh(sites={"s1": [link(1, capacity_gbps=0.01, graceful_shutdown_s=3, router="disabled;"), link(4, relation="peer", **beside_frr)],
                       "s2": [link(2, **beside_frr)], "s3": [link(3, **beside_frr)]}, gbps={"s1": 0.02, "s2": 1, "s3": 1})
    Path("bgpd.conf").write_text("router bgp 64601\n bgp router-id 198.18.1.1\n no bgp ebgp-requires-policy\n neighbor 198.18.1.2 remote-as 64512\n"
                                 " address-family ipv4 unicast\n  bgp dampening 15 750 2000 60\n")
    os.mkdir("/run/frr")
    spawn("frr", "/usr/lib/frr/bgpd -Z -S -P 0 -l 198.18.1.1 -f $PWD/bgpd.conf -i /run/frr/bgpd.pid --vty_socket /run/frr", "router")

    def route_at_frr():
        return run("vtysh --vty_socket /run/frr -d bgpd -c 'show ip bgp 203.0.113.0/24'").text
    mesh.router.narrow(1, 10)
    mesh.up()
    Path("plan.json").write_text('{"format": 1, "plan": {}}')
    mesh.must("steering import plan.json")
    require(until(lambda: "64512" in route_at_frr(), 60), "FRR has no route")
    mesh.router.force_route(1)
    keep_asking(mesh, 70)
    time.sleep(3)
    mesh.must("steering pin prepend-1 s1/t1")
    time.sleep(2)
    mesh.must("steering unpin s1/t1")
    time.sleep(30)
    mesh.router.flood(1400, 50, 15)
    until(lambda: first_link(mesh)["lever"] == "withdraw", 20)  # a planner that counts rightly may hold back
    time.sleep(6)
    mesh.must("steering pin announce s1/t1")
    time.sleep(3)
    assert "suppressed" not in route_at_frr()


def test_a_new_leader_knows_the_penalties_of_failures():
    mesh = Mesh(sites={"s1": [link(1), link(4)], "s2": [link(2)]}, controllers=3).up()
    require(until(lambda: len(mesh.router.routes()) == 3, 30), "routes are missing")
    time.sleep(3)
    mesh.must("steering mode auto")
    for _ in range(2):
        mesh.router.birdc("disable l1")
        time.sleep(3)
        mesh.router.birdc("enable l1")
        require(until(lambda: 1 in mesh.router.routes(), 30), "the session did not return")
        time.sleep(3)
    time.sleep(10)
    before = require(first_link(mesh)["flap_penalty"], "the flaps were not booked")
    mesh.kill(mesh.leader())
    require(until(lambda: mesh.ctl("steering").code == 0, 60), "nobody leads")
    assert first_link(mesh)["flap_penalty"] > 0.9 * before


def test_sflow_from_an_ipv6_neighbour_is_heard():
    neighbour = link(1, address="2001:db8:1::1", local_address="2001:db8:1::2")
    mesh = Mesh(sites={"s1": [neighbour]})
    mesh.router.narrow(1, 100)
    mesh.up()
    keep_asking(mesh, 15)
    mesh.router.send_sflow(neighbour, 1)
    assert until(lambda: mesh.local("s1")["steering"]["links"][0]["sflow"], 12)


def test_a_map_that_is_cut_in_a_line_is_refused():
    whole = "".join(f"11.{n // 256}.{n % 256}.0\t24\t{13335 + n}\n" for n in range(50000))
    Path("pfx2as").write_text(whole)
    mesh = Mesh(extra=f'[steering]\nprefix_to_as = "{sh("pwd")}/pfx2as"\n').up()
    require(until(lambda: mesh.local("c-1")["steering"]["map_prefixes"] == 50000, 20), "the map was not read")
    Path("pfx2as").write_text(whole[:whole.index("\n", len(whole) // 10) - 2])
    mesh.try_reload("c-1")
    time.sleep(2)
    assert mesh.local("c-1")["steering"]["map_prefixes"] == 50000


def test_a_drained_site_stays_drained_when_the_controllers_disks_are_lost():
    mesh = Mesh(sites={"s1": [link(1)], "s2": [link(2)]}).up()
    require(until(lambda: mesh.ctl("drain s1").code == 0, 20), "the drain was refused")
    require(until(lambda: 1 not in mesh.router.routes(), 20), "the site did not withdraw")
    mesh.kill("c-1", wipe=True)
    mesh.start("c-1")
    mesh.found_again()
    assert not until(lambda: 1 in mesh.router.routes(), 20)
    assert mesh.json("steering")["sites"][0]["drained"]
    mesh.must("undrain s1")
    assert until(lambda: 1 in mesh.router.routes(), 10)


def test_a_site_that_was_down_when_the_controllers_disks_were_lost_keeps_its_pin():
    mesh = Mesh(sites={"s1": [link(1)], "s2": [link(2)]}).up()
    require(until(lambda: mesh.ctl("steering pin prepend-2 s1").code == 0, 20), "the pin was refused")
    require(until(lambda: mesh.router.routes().get(1) == 2, 20), "the pin did not apply")
    time.sleep(1)
    mesh.kill("s1")
    mesh.kill("c-1", wipe=True)
    mesh.start("c-1")
    mesh.found_again()
    require(until(lambda: mesh.ctl("steering").code == 0, 60), "nobody leads")
    mesh.start("s1")
    assert until(lambda: first_link(mesh)["lever"] == "prepend-2", 20)


def command(mesh, words, routes):
    require(until(lambda: mesh.ctl(words).code == 0, 60), f"{words} was refused")
    require(until(lambda: sorted(mesh.router.routes()) == routes, 20), f"{words} did not apply")


def copy_the_store(mesh):
    time.sleep(3)  # the site reports each second
    mesh.must("steering freeze")  # a write, so the disk has that report
    mesh.kill("c-1")
    sh("cp -a state-c-1 snapshot")
    mesh.start("c-1")


def force_the_copy(mesh):
    mesh.kill("c-1", wipe=True)
    sh("mv snapshot state-c-1")
    mesh.start("c-1", words="--force-store")
    require(until(lambda: mesh.ctl("steering").code == 0, 60), "nobody leads")


def drains(mesh):
    return [site["drained"] for site in mesh.json("steering")["sites"]]


@pytest.mark.parametrize("was_down", [False, True])
def test_a_store_from_an_old_disk_brings_back_no_drain_that_was_lifted(was_down):
    mesh = Mesh(sites={"s1": [link(1)], "s2": [link(2)]}).up()
    if was_down:
        mesh.kill("s1")
    command(mesh, "drain s1", [2])
    copy_the_store(mesh)
    if was_down:
        mesh.start("s1")
    command(mesh, "undrain s1", [1, 2])
    command(mesh, "drain s2", [1])
    force_the_copy(mesh)
    assert until(lambda: drains(mesh) == [False, True], 15)
    assert until(lambda: list(mesh.router.routes()) == [1], 20)


def test_a_drain_that_the_store_lost_outlives_a_pin_that_is_given_while_the_site_is_down():
    mesh = Mesh(sites={"s1": [link(1)], "s2": [link(2)]}).up()
    copy_the_store(mesh)
    command(mesh, "drain s1", [2])
    time.sleep(1)
    mesh.kill("s1")
    force_the_copy(mesh)
    require(until(lambda: mesh.ctl("steering pin prepend-1 s1").code == 0, 20), "the pin was refused")
    mesh.start("s1")
    assert until(lambda: drains(mesh)[0], 10)


def test_an_import_replaces_no_later_pin_of_a_site_that_is_down():
    mesh = Mesh(sites={"s1": [link(1)], "s2": [link(2)]}).up()
    command(mesh, "steering pin prepend-1 s2 --force", [1, 2])
    mesh.must("steering export plan.json")
    command(mesh, "steering pin withdraw s2 --force", [1])
    time.sleep(1)
    mesh.kill("s2")
    mesh.kill("c-1", wipe=True)
    mesh.start("c-1")
    mesh.found_again()
    command(mesh, "steering import plan.json", [1])
    mesh.start("s2")
    assert until(lambda: mesh.json("steering")["sites"][1]["links"][0]["lever"] == "withdraw", 20)
    assert list(mesh.router.routes()) == [1]


def test_a_drained_site_stays_drained_on_the_disk_of_another():
    mesh = Mesh(sites={"s1": [link(1)], "s2": [link(2)], "s3": [link(3)]}).up()
    command(mesh, "drain s1", [2, 3])
    command(mesh, "drain s3", [2])
    command(mesh, "undrain s3", [2, 3])
    time.sleep(1)
    mesh.kill("s3")
    mesh.kill("s1", wipe=True)
    sh("mv state-s3 state-s1")
    mesh.start("s1")
    assert not until(lambda: 1 in mesh.router.routes(), 8)
    assert drains(mesh)[0]
