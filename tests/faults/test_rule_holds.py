"""What an operator does while the store is in doubt loses no rule, and stops no payment."""
import time
from pathlib import Path

import pytest

from rig.client import tally
from rig.mesh import Mesh
from rig.shell import paced, require, sh, until


def lose_the_store(mesh):
    mesh.kill("c-1", wipe=True)
    mesh.start("c-1")
    mesh.found_again()
    require(until(lambda: "ON HOLD" in mesh.ctl("rules status").text, 30), "no hold")


def test_a_forced_store_gives_no_backup_on_the_word_of_a_gateway_that_was_away():
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}, controllers=3).up()
    mesh.must("rules add drop 11.0.0.1")
    mesh.kill("c-3", "b1")
    require(until(lambda: mesh.ctl("rules add drop 11.0.0.2").code == 0, 60), "no rule is acknowledged")
    newest = max(mesh.json(f"rules add drop 11.0.0.{n}")["version"] for n in range(3, 10))
    mesh.must("rules backup rules.txt")
    mesh.kill("c-1", "c-2", wipe=True)
    mesh.kill("a1", "s1")
    mesh.start("c-3", words="--force-store")
    mesh.start("b1", "s1")
    require(until(lambda: mesh.ctl("rules list").code == 0, 40), "no controller leads")
    time.sleep(8)
    assert mesh.ctl("rules backup rules.txt").code != 0
    enforced = mesh.local("s1", "/v1/lease")["enforced"]
    assert enforced == 0 or enforced >= newest
    mesh.start("a1")
    require(until(lambda: "ON HOLD" in mesh.ctl("rules status").text, 30), "the loss was never noticed")
    mesh.must("rules restore rules.txt")
    assert "11.0.0.9" in mesh.must("rules list")


@pytest.mark.parametrize("site", ["keeps_its_disk", "only_an_absent_gateway_knows"])
def test_an_old_disk_gives_no_backup_on_the_word_of_a_gateway_that_was_away(site):
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}).up()
    mesh.must("rules add drop 11.0.0.1")
    mesh.kill("b1", "c-1")
    sh("cp -a state-c-1 old")
    mesh.start("c-1")
    require(until(lambda: mesh.ctl("rules add drop 11.0.0.2").code == 0, 60), "no rule is acknowledged")
    newest = mesh.local("s1", "/v1/lease")["enforced"]
    mesh.must("rules backup rules.txt")
    time.sleep(3)  # for the site to note the version
    mesh.kill("c-1", "a1")
    mesh.kill("s1", wipe=site != "keeps_its_disk")
    sh("mv state-c-1 new; mv old state-c-1")
    mesh.start("c-1", "b1")
    require(until(lambda: mesh.ctl("rules list").code == 0, 40), "no controller leads")
    assert mesh.ctl("rules backup rules.txt").code != 0
    mesh.start("s1")
    waits = "ON HOLD" if site == "keeps_its_disk" else "the word of a1 that"
    assert until(lambda: waits in mesh.ctl("rules status").text + mesh.ctl("status").text, 40)
    time.sleep(2)  # in which it must get no rules
    enforced = mesh.local("s1", "/v1/lease")["enforced"]
    mesh.ctl("rules backup rules.txt")
    mesh.start("a1")
    assert until(lambda: "ON HOLD" in mesh.ctl("rules status").text, 30)
    assert enforced == 0
    assert "11.0.0.2" in Path("rules.txt").read_text()
    mesh.must("rules restore rules.txt")
    assert until(lambda: mesh.local("s1", "/v1/lease")["enforced"] > newest, 20)


def test_a_gateway_refuses_to_restart_until_a_hold_ends():
    mesh = Mesh({"a": ["a1", "a2"]}).up()
    mesh.must("rules backup rules.txt")
    lose_the_store(mesh)
    assert all("on hold" in mesh.ctl(words).text for words in ("rules list", "rules lists"))
    code, text = mesh.ctl("restart a1")
    assert code != 0 and "hold" in text
    assert tally(paced(4, 5, lambda n: mesh.ask(key=f"pay-{n}", timeout=3))) == {"200": 20}
    mesh.must("rules restore rules.txt")
    assert until(lambda: mesh.ctl("restart a1").code == 0, 20)


def test_a_version_does_not_fall_when_the_store_is_lost_again_soon():
    mesh = Mesh().up()
    mesh.must("rules backup rules.txt")
    mesh.kill("c-1")
    sh("cp -a state-c-1 old")
    for _ in range(2):
        lose_the_store(mesh)
        mesh.must("rules restore rules.txt")
    # Unlike an empty disk, an old one hears the nodes' numbers before it skips.
    mesh.kill("c-1", wipe=True)
    sh("mv old state-c-1")
    mesh.start("c-1")
    require(until(lambda: "ON HOLD" in mesh.ctl("rules status").text, 30), "no hold")
    mesh.must("rules restore rules.txt")
    before = mesh.local("s1", "/v1/lease")["enforced"]
    mesh.kill("a1", "s1")
    lose_the_store(mesh)
    assert mesh.json("rules add --no-wait drop 11.0.0.2")["version"] > before
    mesh.start("s1")
    mesh.must("rules restore rules.txt")
    assert until(lambda: mesh.local("s1", "/v1/lease").get("enforced"), 20) > before


def test_a_restore_keeps_the_lasting_rules_that_are_newer_than_the_backup():
    mesh = Mesh().up()
    mesh.must("rules add drop 11.0.0.1")
    mesh.must("rules backup rules.txt")
    for rule in ("drop 11.0.0.2 for 1h", "drop 11.0.0.3 for 1h", "--list fraud drop 11.0.0.2", "--list protected allow 11.1.0.0/24",
                 "drop requests path /refund"):
        version = mesh.json(f"rules add {rule}")["version"]
    require(until(lambda: mesh.local("a1")["rules"]["holds"] >= version and Path("state-a1/partners").exists(), 30), "the gateway lacks the rules")
    lose_the_store(mesh)
    require(until(lambda: '"voting": true' in mesh.ctl("--json ledger status").text, 60), "the gateway is not heard")
    assert "1 expiring" in mesh.ctl("rules restore rules.txt").text
    assert {(rule["list"], rule["rule"]) for rule in mesh.json("rules list")["rules"]} == {
        ("manual", "drop 11.0.0.1/32"), ("recovered", "drop 11.0.0.2/32"), ("recovered", "drop requests path /refund"),
        ("protected", "allow 11.1.0.0/24")}
    assert not mesh.router.answers_syn(1, "11.0.0.2")


def test_waiting_does_not_confirm_a_write_that_a_restore_discarded():
    mesh = Mesh().up()
    mesh.must("rules backup rules.txt")
    lose_the_store(mesh)
    version = mesh.json("rules add --no-wait drop 11.0.0.2")["version"]
    mesh.must("rules restore rules.txt")
    code, text = mesh.ctl(f"rules wait {version}")
    assert code != 0 and "restore" in text
