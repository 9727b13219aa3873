"""Rules through changes of capacity and leader, and the guards around them."""
import ipaddress
import signal
import time
from pathlib import Path

import pytest

from rig.client import tally
from rig.mesh import Mesh
from rig.network import cut, heal, link
from rig.shell import background, now, require, sh, together, until


def write_feed(count, first="11.0.0.0", step=3):
    start = ipaddress.ip_address(first)
    Path("feed.txt").write_text("".join(f"{start + step * n}\n" for n in range(count)))


def set_capacity(mesh, capacity):
    mesh.extra = f"[rules]\ncapacity = {capacity}\n"
    mesh.init()
    mesh.reload()


@pytest.mark.open_bug("a new site must fit every old version, and gives up after one failure")
def test_a_site_restarts_after_the_capacity_was_lowered():
    mesh = Mesh(extra="[rules]\ncapacity = 100000\n").up()
    for count in (30000, 15000):
        write_feed(count)
        mesh.must("rules sync feed feed.txt")
        time.sleep(1)
    set_capacity(mesh, 20000)
    mesh.restart("s1")
    assert until(lambda: mesh.router.routes() and mesh.router.answers_syn(1, "12.0.0.1"), 20)
    assert not mesh.router.answers_syn(1, "11.0.0.3")


@pytest.mark.open_bug("a new leader skips the sites that it has not heard")
def test_the_capacity_rises_only_when_every_site_has_restarted():
    mesh = Mesh(sites={"s1": [link(1)], "s2": [link(2)]}, extra="[rules]\ncapacity = 1000\n").up()
    set_capacity(mesh, 5000)
    mesh.restart("s1")
    mesh.await_ready()
    cut("s2")
    mesh.restart("c-1")
    time.sleep(5)
    heal("s2")
    mesh.await_ready()
    write_feed(3000)
    assert mesh.ctl("rules sync feed feed.txt").code == 2


@pytest.mark.parametrize("command", ["sync protected one.txt", "clear protected"], ids=["sync", "clear"])
def test_gateways_learn_that_a_partner_is_no_longer_protected(command):
    mesh, partners = Mesh().up(), Path("state-a1/partners")
    Path("both.txt").write_text("100.64.0.7\n192.0.2.0/24\n")
    Path("one.txt").write_text("192.0.2.0/24\n")
    mesh.must("rules sync protected both.txt")
    time.sleep(3)
    before = partners.read_bytes()
    mesh.must(f"rules {command}")
    assert until(lambda: partners.read_bytes() != before, 5)


@pytest.mark.open_bug("the guard takes every client to send from one port, with one TTL")
def test_a_rule_with_conditions_that_cuts_off_live_clients_needs_force():
    mesh = Mesh().up()
    clients = [mesh.client() for _ in range(40)]
    for _ in range(5):
        require(tally(together(lambda client: client.ask(), clients)) == {"200": 40}, "the clients are not served")
        time.sleep(1)
    require(mesh.ctl("rules add drop 0.0.0.0/0 sport 0-65000").code == 2, "the guard is not on duty")
    assert mesh.ctl("rules add drop 0.0.0.0/0 sport 0-49151").code == 2


@pytest.mark.open_bug("an idle leader stores its clock only every 5 s")
def test_a_change_of_leader_does_not_make_expiry_late():
    mesh = Mesh().up()
    mesh.must("rules add drop 192.0.2.0/24 for 12s")
    led, began = 0, now()
    for _ in range(2):
        time.sleep(3.9)
        led += now() - began
        mesh.restart("c-1")
        require(until(lambda: mesh.local("c-1", "/v1/rules/version"), 30, 0.02), "nobody leads")
        began = now()
    require(until(lambda: mesh.router.answers_syn(1, "192.0.2.1", patience=0.02), 40, 0.02), "it never expired")
    assert led + now() - began < 13.5


@pytest.mark.open_bug("a silent connection is given 120 s")
def test_a_write_outlives_the_controller_that_it_called():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}, controllers=3).up()
    write_feed(500000, step=997)

    def cut_during_the_call():
        until(lambda: "ESTAB" in sh("ss -tn sport = :7443", "c-1"), 10, 0.01)
        time.sleep(0.25)
        cut("c-1")
    background(cut_during_the_call)
    began = now()
    mesh.ctl("rules sync feed feed.txt")
    assert now() - began < 30


def test_a_backup_of_two_million_rules_is_restored():
    mesh = Mesh(extra="[rules]\ncapacity = 2500000\n").up()
    write_feed(2_000_000, "128.0.0.0", 523)
    mesh.must("rules sync feed feed.txt drop for 3d")
    count = mesh.json("rules lists")["lists"]["feed"]
    mesh.must("rules backup rules.txt")
    mesh.must("rules clear feed")
    assert mesh.ctl("rules restore rules.txt").code == 0
    assert mesh.json("rules lists")["lists"]["feed"] == count


@pytest.mark.open_bug("with most gateways down, no witness hears of a write")
def test_an_acknowledged_write_outlives_an_old_disk_while_the_gateways_were_down():
    mesh = Mesh(controllers=3).up()
    mesh.kill("a1", "c-3")
    require(until(lambda: mesh.ctl("rules add drop 198.51.100.128/25").code == 0, 60), "two controllers take no writes")
    mesh.signal_all("c-2", signal.SIGSTOP)
    sh("cp -a state-c-2 old-disk")
    mesh.signal_all("c-2", signal.SIGCONT)
    acknowledged = mesh.ctl("rules add drop 192.0.2.0/24").code == 0
    mesh.kill("c-1", "c-2", "s1")
    sh("rm -r state-c-2; mv old-disk state-c-2")
    mesh.start("c-2", "c-3", "a1", "s1")
    is_serving = until(lambda: mesh.router.answers_syn(1, "100.64.0.7"), 30)
    assert not (acknowledged and is_serving and mesh.router.answers_syn(1, "192.0.2.1"))


@pytest.mark.open_bug("a site that has withdrawn serves by the rules that it has")
def test_a_site_that_is_cut_off_from_new_rules_does_not_serve_by_old_ones():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}, sites={"s1": [link(1)], "s2": [link(2)]}).up()
    require(until(lambda: mesh.router.answers_syn(1, "192.0.2.1"), 10), "s1 does not serve")
    sh("ip link add island up type bridge; ip link set to-s1 master island; ip link set to-a1 master island")
    mesh.must("rules add drop 192.0.2.0/24")
    time.sleep(2.5)
    assert not mesh.router.answers_syn(1, "192.0.2.1")


@pytest.mark.open_bug("`undo` restores what its write replaced, whatever came since")
def test_undo_leaves_a_later_change_alone():
    mesh = Mesh().up()
    version = mesh.json("rules add limit 10 192.0.2.0/24")["version"]
    mesh.must("rules add drop 192.0.2.0/24")
    mesh.ctl(f"rules undo {version}")
    assert "drop 192.0.2.0/24" in mesh.must("rules list")
