"""Rules through changes of capacity and leader, and the guards around them."""
import ipaddress
import signal
import time
from pathlib import Path

import pytest

from rig.client import tally
from rig.mesh import Mesh
from rig.network import cut, heal, link
from rig.shell import background, now, require, run, sh, together, until


def write_feed(count, first="11.0.0.0", step=3):
    start = ipaddress.ip_address(first)
    Path("feed.txt").write_text("".join(f"{start + step * n}\n" for n in range(count)))


def set_capacity(mesh, capacity):
    mesh.extra = f"[rules]\ncapacity = {capacity}\n"
    mesh.init()
    mesh.reload()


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


@pytest.mark.parametrize("setting", ["capacity", "detailed_capacity"])
def test_a_capacity_below_the_rules_in_force_is_refused_or_reported(setting):
    mesh = Mesh().up()
    write_feed(3000)
    mesh.must("rules sync feed feed.txt" + " drop proto udp" * (setting == "detailed_capacity"))
    mesh.extra = f"[rules]\n{setting} = 2000\n"
    mesh.init()
    code, text = mesh.try_reload("c-1")
    assert code != 0 and "too low" in text

    mesh.restart("c-1")
    assert until(lambda: "that hold its rules" in str(mesh.local("c-1").get("lacks")), 30)
    mesh.reload()
    mesh.must("rules clear feed")
    assert mesh.ctl("status --wait 30").code == 0


def test_a_site_that_starts_with_less_capacity_than_there_are_rules_serves():
    mesh = Mesh().up()
    write_feed(3000)
    mesh.must("rules sync feed feed.txt")
    mesh.extra = "[rules]\ncapacity = 1000\n"
    mesh.init()
    mesh.kill("s1")
    mesh.install("s1")
    mesh.start("s1")
    assert until(lambda: mesh.ask(timeout=1).status == 200, 15)


def test_a_serving_site_makes_room_for_rules_that_pass_its_own_capacity():
    mesh = Mesh().up()
    mesh.extra = "[rules]\ncapacity = 1000\ndetailed_capacity = 16\n"
    mesh.init()
    mesh.kill("s1")
    mesh.install("s1")
    mesh.start("s1")
    require(until(lambda: mesh.ask(timeout=1).status == 200, 30), "the site does not serve")
    write_feed(3000)
    mesh.ctl("rules sync feed feed.txt drop proto tcp")
    assert until(lambda: not mesh.router.answers_syn(1, "11.0.0.3") and mesh.ask(timeout=1).status == 200, 30)
    assert until(lambda: mesh.local("s1").get("lacks") == [], 30)
    assert mesh.local("s1")["filter"]["rules"] == mesh.local("c-1", "/v1/rules/version")["rules"] > 3000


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


@pytest.mark.several_shards
def test_a_rule_with_conditions_that_cuts_off_live_clients_needs_force():
    mesh = Mesh().up()
    clients = [mesh.client() for _ in range(40)]
    for _ in range(5):
        require(tally(together(lambda client: client.ask(), clients)) == {"200": 40}, "the clients are not served")
        time.sleep(1)
    require(mesh.ctl("rules add drop 0.0.0.0/0 sport 0-65000").code == 2, "the guard is not on duty")
    assert mesh.ctl("rules add drop 0.0.0.0/0 sport 0-49151").code == 2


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


def test_a_write_outlives_a_controller_that_freezes_during_the_call():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}, controllers=3).up()
    write_feed(500000, step=997)

    def freeze_during_the_call():
        until(lambda: "ESTAB" in sh("ss -tn sport = :7443", "c-1"), 10, 0.01)
        time.sleep(0.25)
        mesh.signal_all("c-1", signal.SIGSTOP)
    background(freeze_during_the_call)
    began = now()
    mesh.ctl("rules sync feed feed.txt")
    assert now() - began < 30
    assert "feed" in mesh.json("rules lists")["lists"]


def test_a_write_that_queues_on_a_narrow_link_is_not_taken_for_silence():
    mesh = Mesh().up()
    write_feed(64000, step=997)
    sh("ethtool -K hub tso off gso off; tc qdisc add dev hub root tbf rate 256kbit burst 4000 latency 20s")
    code, text = mesh.ctl("rules sync feed feed.txt --no-wait")
    assert code == 0, text


def test_a_backup_of_over_60_mib_comes_through_every_controller():
    mesh = Mesh(controllers=3).up()
    write_feed(1_200_000, "2001:db8:1111:2222:3333:4444:5555:6666", 0x10001)
    mesh.must("rules sync feed feed.txt drop for 300d --no-wait")
    for name in mesh.controllers:
        call = f"curl -sf -m 60 --unix-socket /run/{name}/api.sock -o {name}.txt http://localhost/v1/rules/backup"
        assert until(lambda: run(call).code == 0, 30)
        text = Path(f"{name}.txt").read_bytes()
        require(len(text) > 60 << 20, "the backup is too small to tell")
        assert text.count(b"\ndrop ") == 1_200_000 and text.endswith(b"# end\n")


def test_a_backup_of_two_million_rules_is_restored():
    mesh = Mesh(extra="[rules]\ncapacity = 2500000\n").up()
    write_feed(2_000_000, "128.0.0.0", 523)
    mesh.must("rules sync feed feed.txt drop for 3d")
    count = mesh.json("rules lists")["lists"]["feed"]
    mesh.must("rules backup rules.txt")
    mesh.must("rules clear feed")
    assert mesh.ctl("rules restore rules.txt").code == 0
    assert mesh.json("rules lists")["lists"]["feed"] == count


@pytest.mark.parametrize("away", [["a1", "c-3"], ["a1"]], ids=["and_a_controller", "alone"])
def test_an_acknowledged_write_outlives_an_old_disk_while_the_gateways_were_down(away):
    mesh = Mesh(controllers=3).up()
    mesh.kill(*away)
    require(until(lambda: mesh.leader() and mesh.ctl("rules lists").code == 0, 60), "nobody leads")
    mesh.ctl("rules add drop 198.51.100.128/25")
    mesh.signal_all("c-2", signal.SIGSTOP)
    sh("cp -a state-c-2 old-disk")
    mesh.signal_all("c-2", signal.SIGCONT)
    acknowledged = mesh.ctl("rules add drop 192.0.2.0/24").code == 0
    assert acknowledged or "c-3" in away
    mesh.kill(*set(mesh.nodes()) - set(away))
    sh("rm -r state-c-2; mv old-disk state-c-2")
    mesh.start("c-2", "c-3", "a1", "s1")
    is_serving = until(lambda: mesh.router.answers_syn(1, "100.64.0.7"), 30)
    assert not (acknowledged and is_serving and mesh.router.answers_syn(1, "192.0.2.1"))


def test_without_most_gateways_and_the_leader_leases_go_on_and_writes_wait_for_one_of_them():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}, controllers=3).up()
    leader = mesh.leader()
    mesh.kill("a1", "b1", leader)
    require(until(lambda: mesh.leader() and mesh.ctl("rules lists").code == 0, 60), "nobody leads")
    code, text = mesh.ctl("rules add drop 192.0.2.0/24")
    assert code == 1 and "could be lost" in text
    assert "could be lost" in mesh.ctl("drain s1").text
    assert until(lambda: mesh.router.routes() and mesh.router.answers_syn(1, "192.0.2.1"), 20)
    mesh.start(leader)
    assert until(lambda: mesh.ctl("rules add drop 192.0.2.0/24").code == 0, 60)
    assert not mesh.router.answers_syn(1, "192.0.2.1")


def test_a_site_that_is_cut_off_from_new_rules_does_not_serve_by_old_ones():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}, sites={"s1": [link(1)], "s2": [link(2)]}).up()
    require(until(lambda: mesh.router.answers_syn(1, "192.0.2.1"), 10), "s1 does not serve")
    sh("ip link add island up type bridge; ip link set to-s1 master island; ip link set to-a1 master island")
    mesh.must("rules add drop 192.0.2.0/24")
    time.sleep(2.5)
    assert not mesh.router.answers_syn(1, "192.0.2.1")


def test_undo_leaves_a_later_change_alone():
    mesh = Mesh().up()
    version = mesh.json("rules add limit 10 192.0.2.0/24")["version"]
    mesh.must("rules add drop 192.0.2.0/24")
    mesh.ctl(f"rules undo {version}")
    assert "drop 192.0.2.0/24" in mesh.must("rules list")
