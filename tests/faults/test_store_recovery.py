"""The controllers' store through retirement, forcing and loss, and the backups that make up for a loss."""
import ipaddress
import os
import signal
import time
from pathlib import Path

import pytest

from rig.mesh import Mesh
from rig.network import drop, spread, stop_dropping
from rig.open_bug import excused_if
from rig.shell import background, now, require, run, sh, until

THREE_ORIGINS = {"a": ["a1"], "b": ["b1"], "c": ["c1"]}


def writes(mesh, rule):
    return mesh.ctl(f"rules add {rule}").code == 0


def writes_at(controller, rules):
    """On its own socket, so that no other store takes them. `rules` is as for curl."""
    answer = sh(f"curl -sf -m 25 --unix-socket /run/{controller}/api.sock --data-binary '{rules}' "
                "'http://localhost/v1/rules/changes?wait=true' || true")
    return '"acknowledged":true' in answer.replace(" ", "")


def is_on_hold(mesh):
    return any(mesh.local(name).get("rules", {}).get("on_hold") for name in mesh.controllers)


def lose_the_store(mesh):
    mesh.kill(*mesh.controllers, wipe=True)
    mesh.start(*mesh.controllers)
    mesh.found_again()
    require(until(lambda: is_on_hold(mesh), 60), "the log was not put on hold")


def wall(mesh, away, verb, others=None):
    """Adds or deletes the routes that part those nodes from the others."""
    for one in away:
        for other in others or set(mesh.nodes()) - set(away):
            sh(f"ip -n {one} route {verb} blackhole {mesh.address[other]}; ip -n {other} route {verb} blackhole {mesh.address[one]}")


def test_a_command_that_a_follower_gave_up_on_does_not_run_after_the_next():
    mesh = Mesh(THREE_ORIGINS, controllers=3).up()
    leader = until(mesh.leader, 20)
    follower = next(name for name in mesh.controllers if name != leader)
    call = "curl -s -m 25 -o /dev/null -w '%%{http_code}' --unix-socket /run/%s/api.sock -d '{\"mode\": \"%s\"}' http://localhost/v1/steering/mode"
    require(until(lambda: sh(call % (follower, "frozen")) == "200", 20), "the follower passes no call on")
    wall(mesh, [follower], "add")
    require(sh(call % (follower, "advise")) == "503", "the follower did not give up")
    require(until(lambda: sh(call % (leader, "frozen")) == "200", 20), "the leader takes no call")
    wall(mesh, [follower], "del")
    read = f"curl -s -m 25 --unix-socket /run/{follower}/api.sock http://localhost/v1/steering"
    require(until(lambda: '"mode"' in sh(read), 30), "the follower does not return")
    assert not until(lambda: mesh.json("steering")["mode"] != "frozen", 2)


def test_a_rule_write_that_a_follower_gave_up_on_does_not_run_after_the_next():
    mesh = Mesh(THREE_ORIGINS, controllers=3).up()
    leader = until(mesh.leader, 20)
    follower = next(name for name in mesh.controllers if name != leader)
    call = "curl -s -m 25 -o /dev/null -w '%%{http_code}' --unix-socket /run/%s/api.sock -d '%s 192.0.2.1' 'http://localhost/v1/rules/changes?id=%s'"
    require(until(lambda: sh(call % (follower, "drop", "first")) == "200", 20), "the follower passes no call on")
    wall(mesh, [follower], "add")
    require(sh(call % (follower, "remove", "second")) == "503", "the follower did not give up")
    require(until(lambda: sh(call % (leader, "drop", "third")) == "200", 20), "the leader takes no call")
    wall(mesh, [follower], "del")
    read = f"curl -s -m 25 --unix-socket /run/{follower}/api.sock http://localhost/v1/rules"
    require(until(lambda: '"rules"' in sh(read), 30), "the follower does not return")
    assert not until(lambda: "192.0.2.1" not in mesh.must("rules list"), 2)


def test_a_command_runs_over_a_slow_link():
    mesh = Mesh().up()
    spread(["s1"], 3.4)  # The others stay near, so its round trip is half of that.
    path = "/v1/nodes/s1/v1/lease"
    require(until(lambda: mesh.local("s1", "/v1/lease").get("lapses"), 30), "the link is not slow")
    require(until(lambda: mesh.local("c-1", path), 30), "the site is out of reach")
    code, text = run(f"curl -s -m 30 -X PUT --unix-socket /run/c-1/api.sock 'http://localhost{path}/override?for=1h'")
    assert code == 0 and "error" not in text
    assert mesh.local("s1", "/v1/lease")["override_s"] > 0


def test_a_lone_controller_moves_to_another_machine():
    mesh = Mesh().up()
    mesh.must("rules add drop 11.0.0.1")
    others = mesh.nodes()
    mesh.controllers.append("c-2")
    mesh.init()
    mesh.reload(*others)
    mesh.start("c-2")
    mesh.await_ready()
    mesh.controllers.remove("c-1")
    mesh.init()
    mesh.reload()
    assert until(lambda: writes(mesh, "drop 11.0.0.2"), 60)
    assert "11.0.0.1" in mesh.must("rules list")


@pytest.mark.parametrize("count", [1, 3])
def test_controllers_keep_their_store_when_they_are_renamed(count):
    mesh = Mesh(controllers=count).up()
    mesh.must("rules add drop 192.0.2.0/24")
    mesh.kill(*mesh.controllers)
    for old in mesh.controllers:
        sh(f"touch /run/netns/new-{old}; mount --bind /run/netns/{old} /run/netns/new-{old}; mv state-{old} state-new-{old}")
        mesh.address[f"new-{old}"] = mesh.address[old]
    mesh.controllers = [f"new-{old}" for old in mesh.controllers]
    mesh.init()
    mesh.reload("a1", "s1")
    mesh.start(*mesh.controllers)
    assert mesh.ctl("status --wait 40").code == 0
    assert writes(mesh, "drop 11.0.0.1")
    assert "192.0.2.0" in mesh.must("rules list")


def test_an_abandoned_leader_that_returns_lifts_no_block():
    mesh = Mesh(THREE_ORIGINS, controllers=3).up()
    away, survivor = mesh.controllers[:2], mesh.controllers[2]
    sources = [f"192.0.2.{n}" for n in (1, 2, 3)]
    Path("passing.txt").write_text("".join(f"drop {source} for {10 + 2 * n}s\n" for n, source in enumerate(sources)))
    Path("lasting.txt").write_text("\n".join(sources))
    mesh.must("rules add --file passing.txt")
    time.sleep(1)
    wall(mesh, away, "add")
    mesh.stop(survivor)
    mesh.start(survivor, words="--force-store")
    require(until(lambda: writes_at(survivor, "@lasting.txt"), 40), "the forced store takes no write")
    time.sleep(16)
    wall(mesh, away, "del")
    time.sleep(3)
    assert not is_on_hold(mesh)
    mesh.await_ready()
    assert not any(mesh.router.answers_syn(1, source) for source in sources)
    assert until(lambda: mesh.router.answers_syn(1, "11.0.0.1"), 10)


def test_a_forced_store_is_heeded_although_the_abandoned_one_resumed_later():
    mesh = Mesh(THREE_ORIGINS, controllers=3).up()
    others, survivor = mesh.controllers[:2], mesh.controllers[2]
    mesh.stop(survivor)
    wall(mesh, [survivor], "add")
    mesh.start(survivor, words="--force-store")
    require(until(lambda: mesh.local(survivor).get("store", {}).get("leads"), 40), "the forced store does not lead")
    mesh.kill(*others)
    mesh.start(*others)
    require(until(lambda: writes_at(others[0], "drop 192.0.2.1"), 60), "the others did not resume")
    wall(mesh, [survivor], "del")
    require(until(lambda: is_on_hold(mesh), 60), "the log was not put on hold")
    assert until(lambda: mesh.ctl("rules resume").code == 0, 40)
    assert until(lambda: writes(mesh, "drop 192.0.2.2"), 20)
    assert until(lambda: mesh.router.answers_syn(1, "192.0.2.1") and not mesh.router.answers_syn(1, "192.0.2.2"), 10)


def test_an_abandoned_store_does_not_confirm_the_end_of_the_forced_ones_hold():
    mesh = Mesh(controllers=3).up()
    others, survivor = mesh.controllers[:2], mesh.controllers[2]
    mesh.stop(survivor)
    wall(mesh, [survivor], "add")
    require(until(lambda: writes_at(others[0], "drop 192.0.2.1"), 60), "the others take no write")
    wall(mesh, [survivor], "del", ["s1"])
    mesh.start(survivor, words="--force-store")
    require(until(lambda: is_on_hold(mesh), 60), "the log was not put on hold")
    assert until(lambda: mesh.ctl("rules resume").code == 0, 40)
    # The abandoned store may rightly go on hold by now, since the site has a version that it lacks.
    assert not mesh.local(survivor)["rules"]["on_hold"]


def test_one_of_two_gateways_with_an_empty_disk_does_not_clear_an_empty_store():
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}).up()
    mesh.must("rules add drop 192.0.2.1")
    time.sleep(3)  # for the gateways to note the version
    mesh.kill("b1", "s1")
    mesh.kill("c-1", "a1", wipe=True)
    require(until(lambda: not mesh.router.routes(), 20), "the route stays")
    mesh.start("c-1", "a1", "s1")
    mesh.found_again()
    require(until(lambda: mesh.local("c-1").get("rules"), 30), "no controller leads")
    assert not until(mesh.router.routes, 8)
    assert mesh.ctl("rules backup rules.txt").code != 0
    mesh.start("b1")
    assert until(lambda: is_on_hold(mesh), 30)


def test_two_controllers_resume_beside_one_whose_etcd_hangs():
    mesh = Mesh(THREE_ORIGINS, controllers=3).up()
    mesh.kill(*mesh.controllers)
    mesh.start(*mesh.controllers)
    first = until(lambda: [pid for name in mesh.controllers for pid in mesh.workers(name)], 30, 0.01)
    require(first, "no etcd starts")
    os.kill(first[0], signal.SIGSTOP)
    assert until(lambda: mesh.leader(), 30)


def test_a_controller_joins_although_the_etcd_of_the_first_to_try_hangs():
    mesh = Mesh(THREE_ORIGINS, controllers=3).up()
    mesh.kill(*mesh.controllers)
    mesh.start(*mesh.controllers)
    joining = until(lambda: [name for name in mesh.controllers if Path(f"state-{name}/etcd.former").exists() and mesh.workers(name)], 30, 0.002)
    require(joining, "nobody joins")
    os.kill(mesh.workers(joining[0])[0], signal.SIGSTOP)
    assert until(lambda: mesh.leader(), 30)


@pytest.mark.open_bug("controllers copy the store one at a time, which can take too long on a slow machine")
@pytest.mark.parametrize("back", [5, 3])
def test_five_distant_controllers_resume_a_large_store_in_time(back):
    mesh = Mesh(THREE_ORIGINS, controllers=5).up()
    first = ipaddress.ip_address("11.0.0.0")
    Path("feed.txt").write_text("".join(f"{first + 997 * n}\n" for n in range(900000)))
    mesh.must("rules sync feed feed.txt")
    mesh.kill(*mesh.controllers)
    spread(mesh.nodes(), round_trip=0.14)
    began = now()
    mesh.start(*mesh.controllers[:back])
    require(until(lambda: writes(mesh, "drop 192.0.2.1"), 90), "the store did not resume")
    took = now() - began
    with excused_if(took < 40):
        assert took < 20


def test_a_restore_after_a_loss_lifts_no_block_on_its_way():
    mesh = Mesh().up()
    first = ipaddress.ip_address("11.0.0.0")
    Path("feed.txt").write_text("".join(f"{first + 997 * n}\n" for n in range(500000)))
    mesh.must("rules sync feed feed.txt")
    mesh.must("rules add drop 192.0.2.0/24")
    mesh.must("rules backup rules.txt")
    lose_the_store(mesh)
    restored, passed = [], 0
    background(lambda: restored.append(mesh.ctl("rules restore rules.txt")))
    while not restored:
        passed += mesh.router.answers_syn(1, "192.0.2.9", patience=0.005)
    assert restored[0].code == 0, restored[0].text
    assert passed == 0
    assert until(lambda: mesh.router.answers_syn(1, "100.64.0.1"), 10)


def test_a_store_that_has_lost_its_rules_or_may_have_gives_no_backup():
    mesh = Mesh().up()
    mesh.must("rules add drop 192.0.2.1")
    backups = ["rules backup rules.txt", "steering export plan.json"]
    for words in backups:
        mesh.must(words)
    saved = sh("cat rules.txt plan.json")
    drop("c-1", "meta l4proto udp")
    mesh.kill("c-1", wipe=True)
    mesh.start("c-1")
    mesh.found_again()
    require(until(lambda: mesh.local("c-1").get("rules"), 30), "no controller leads")
    assert [mesh.ctl(words).code for words in backups] == [2, 2]
    stop_dropping("c-1")
    require(until(lambda: is_on_hold(mesh), 30), "the log was not put on hold")
    assert until(lambda: [mesh.ctl(words).code for words in backups] == [2, 2], 20)
    assert sh("cat rules.txt plan.json") == saved

    Path("empty.txt").write_text("# Seawall rules, format 1\n# end\n")
    assert mesh.ctl("rules restore empty.txt").code == 2
    assert is_on_hold(mesh)
    mesh.must("rules restore rules.txt")
    assert "192.0.2.1" in mesh.must("rules list")
    assert [mesh.ctl(words).code for words in backups] == [0, 2]
    mesh.must("steering import plan.json")
    assert [mesh.ctl(words).code for words in backups] == [0, 0]


@pytest.mark.parametrize("steps", [["steering import plan.json"], ["rules restore rules.txt"], ["rules restore rules.txt"] * 2],
                         ids=["plan", "rules", "rules_twice"])
def test_an_export_half_way_through_a_restore_does_not_empty_the_saved_plan(steps):
    mesh = Mesh().up()
    mesh.must("steering mode frozen")
    mesh.must("rules backup rules.txt")
    mesh.must("steering export plan.json")
    require("frozen" in Path("plan.json").read_text(), "the export lacks the mode")
    lose_the_store(mesh)
    for words in steps:
        mesh.must(words)
    mesh.ctl("steering export plan.json")
    assert "frozen" in Path("plan.json").read_text()


@pytest.mark.parametrize("steps", [["steering import plan.json", "rules restore rules.txt"], ["rules restore rules.txt", "rules resume"],
                                   ["rules resume"]], ids=["plan_first", "no_plan", "nothing"])
def test_the_plan_can_be_exported_again_only_once_a_restore_is_complete(steps):
    mesh = Mesh().up()
    mesh.must("rules backup rules.txt")
    mesh.must("steering export plan.json")
    lose_the_store(mesh)
    for words in steps:
        assert until(lambda: mesh.ctl("steering export new.json").code == 2, 20)
        mesh.must(words)
        mesh.restart("c-1")
        require(until(lambda: mesh.local("c-1").get("rules"), 30), "no controller leads")
    assert until(lambda: mesh.ctl("steering export new.json").code == 0, 20)


def test_a_gateway_that_returns_with_the_roster_of_a_lost_store_undoes_no_retirement():
    mesh = Mesh(THREE_ORIGINS).up()

    def ledger():
        return mesh.local("c-1", "/v1/ledger")

    def run_ledger(words):
        require(until(lambda: mesh.ctl(f"ledger {words}").code == 0, 40), f"`ledger {words}` fails")

    mesh.kill("a1", "b1")
    for words in ["retire a --force", "reinstate a"] * 4 + ["retire a --force"]:
        run_ledger(words)
    mesh.kill("c1")
    mesh.kill("c-1", wipe=True)
    mesh.start("c-1", "a1", "b1")
    mesh.found_again()
    run_ledger("retire c --force")
    mesh.start("c1")
    assert not until(lambda: ledger().get("retired", ["c"]) != ["c"], 8)


def test_a_refused_restore_changes_nothing():
    mesh = Mesh().up()
    mesh.must("rules add allow 100.64.0.0/10")
    mesh.must("rules add drop 0.0.0.0/0 --force")
    mesh.must("rules backup rules.txt")
    mesh.must("rules add --list protected allow 192.0.2.0/24")
    before = mesh.json("rules lists")
    assert mesh.ctl("rules restore rules.txt").code == 2
    assert mesh.json("rules lists") == before
    mesh.must("rules restore rules.txt --force")
    assert "protected" not in mesh.json("rules lists")["lists"]


def test_a_mesh_without_rules_restores_its_own_backup():
    mesh = Mesh().up()
    mesh.must("rules backup rules.txt")
    lose_the_store(mesh)
    assert mesh.ctl("rules restore rules.txt").code == 0
    assert not is_on_hold(mesh)


def test_a_write_is_answered_although_the_gateway_cannot_witness_it_and_a_controller_is_down():
    mesh = Mesh(controllers=3).up()
    mesh.kill(next(name for name in mesh.controllers if name != mesh.leader()))
    require(until(lambda: run("mkdir state-a1/store-mark.new").code == 0, 10), "the gateway can still write")
    began = now()
    code, text = mesh.ctl("rules add drop 192.0.2.0/24")
    assert code == 1 and "could be lost" in text and now() - began < 30
    assert until(lambda: mesh.router.answers_syn(1, "192.0.2.1"), 10)
    sh("rmdir state-a1/store-mark.new")
    assert until(lambda: writes(mesh, "drop 192.0.2.0/24"), 30)
