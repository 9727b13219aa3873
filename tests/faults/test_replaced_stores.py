"""Rules through the loss of the controllers' store, and of gateways' copies."""
import signal
import time

import pytest

from rig.client import tally
from rig.mesh import Mesh
from rig.shell import paced, require, sh, until
from test_store_recovery import THREE_ORIGINS, is_on_hold

STOLEN = {"Authorization": "Bearer sk_live_stolen"}


def block_the_stolen_key(mesh):
    mesh.must(f"rules add drop requests account {mesh.must('rules account <<< sk_live_stolen')}")


def take_a_snapshot_of_the_controller(mesh):
    mesh.signal_all("c-1", signal.SIGSTOP)
    sh("cp -a --sparse=always state-c-1 snapshot")
    mesh.signal_all("c-1", signal.SIGCONT)
    mesh.await_service()


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_a_restore_before_the_gateways_are_back_is_final_and_lowers_no_version(disk):
    mesh = Mesh(THREE_ORIGINS).up()
    take_a_snapshot_of_the_controller(mesh)
    before = max(mesh.json(f"rules add drop 11.0.0.{n}")["version"] for n in range(10))
    mesh.must("rules backup rules.txt")
    mesh.kill("c-1", wipe=True)
    mesh.kill("s1", *mesh.gateways())
    if disk == "old":
        sh("rm -rf state-c-1; mv snapshot state-c-1")
    mesh.start("c-1", "s1")
    if disk == "empty":
        mesh.found_again()
    require(until(lambda: mesh.ctl("rules list").code == 0, 40), "no controller leads")
    mesh.must("rules restore rules.txt")
    assert mesh.local("s1", "/v1/lease")["enforced"] > before
    mesh.start(*mesh.gateways())
    assert until(lambda: mesh.ask(timeout=1).status == 200, 40, 0.5)
    assert not until(lambda: is_on_hold(mesh), 3)
    assert not mesh.router.answers_syn(1, "11.0.0.9")


@pytest.mark.parametrize("disk", ["has_room", "was_full"])
def test_an_old_controller_disk_is_noticed_after_a_power_cut_just_behind_a_write(disk):
    mesh = Mesh()
    sh("mount -t tmpfs -o size=64m tmpfs state-a1")
    mesh.up()
    take_a_snapshot_of_the_controller(mesh)
    if disk == "was_full":
        sh("cat /dev/zero > state-a1/another-programs-log || true")
    version = mesh.json("rules add drop 11.0.0.2")["version"]
    if disk == "was_full":
        time.sleep(3)
        sh("rm state-a1/another-programs-log")
        mesh.await_service()
        time.sleep(1)
    mesh.processes["a1"].send_signal(signal.SIGSTOP)
    mesh.kill(*mesh.nodes())
    sh("rm -rf state-c-1; mv snapshot state-c-1")
    mesh.start(*mesh.nodes())
    require(until(lambda: is_on_hold(mesh) or mesh.ask(timeout=1).status == 200, 60), "neither a hold nor service")
    assert is_on_hold(mesh) and not mesh.router.routes()
    mesh.must("rules resume")
    assert mesh.json("rules add drop 11.0.1.1")["version"] > version


def test_a_gateway_with_a_new_disk_serves_no_blocked_request_during_a_hold():
    mesh = Mesh(THREE_ORIGINS).up()
    block_the_stolen_key(mesh)
    time.sleep(3)
    require(mesh.ask(headers=STOLEN).status == 403, "the rule does not work")
    mesh.kill("c-1", wipe=True)
    mesh.kill("a1", wipe=True)
    mesh.start("c-1", "a1")
    mesh.found_again()
    require(until(lambda: is_on_hold(mesh), 30), "the loss was not noticed")
    answers = tally(paced(20, 25, lambda n: mesh.ask(key=f"theft-{n}", headers=STOLEN, timeout=3)))
    ran = sum((receipt.key or "").startswith("theft") for receipt in mesh.receipts)
    print(answers, "a1 lacks", mesh.local("a1").get("lacks"))
    require("403 blocked" in answers, answers)
    assert ran == 0


@pytest.mark.parametrize("disk", ["is_sound", "was_full", "is_a_snapshot"])
def test_a_gateway_that_restarts_without_controllers_brings_no_old_request_rules_back(disk):
    mesh = Mesh(THREE_ORIGINS)
    sh("mount -t tmpfs -o size=64m tmpfs state-a1")
    mesh.up()
    if disk == "was_full":
        sh("cat /dev/zero > state-a1/another-programs-log || true")
    if disk == "is_a_snapshot":
        mesh.kill("a1")
        sh("cp -a state-a1 snapshot")
        mesh.start("a1")
        mesh.await_service()
    block_the_stolen_key(mesh)
    time.sleep(3)
    sh("rm -f state-a1/another-programs-log")
    mesh.await_service()
    time.sleep(1)

    mesh.kill("c-1", "a1")
    if disk == "is_a_snapshot":
        sh("rm -rf state-a1/*; cp -a snapshot/. state-a1")
    mesh.start("a1")
    time.sleep(10)
    answers = tally(time.sleep(0.05) or mesh.ask("/refund", headers=STOLEN, timeout=2) for _ in range(150))
    require("403 blocked" in answers, answers)
    assert "200" not in answers
    assert ("newest request rules" in str(mesh.local("a1")["lacks"])) == (disk == "is_a_snapshot")


def test_a_gateway_that_reaches_only_the_site_serves_until_it_misses_a_request_rule():
    mesh = Mesh().up()
    client = mesh.client()
    sh(f"ip -n a1 route add blackhole {mesh.address['c-1']}; ip -n c-1 route add blackhole {mesh.address['a1']}")
    require(until(lambda: mesh.ctl("rules add drop 11.0.0.1").code == 0, 30), "no rule is acknowledged")
    time.sleep(2)
    assert client.ask("/closed").status == 200
    mesh.must("rules add drop requests path /closed")
    time.sleep(2)
    assert client.ask("/closed", timeout=3).label == "503 gateway_busy"
    sh(f"ip -n a1 route del blackhole {mesh.address['c-1']}; ip -n c-1 route del blackhole {mesh.address['a1']}")
    assert mesh.await_service().ask("/closed").label == "403 blocked"


def test_a_store_that_was_founded_by_force_overwrites_no_good_backup_and_repeats_no_version():
    """No node remembers a version, either time."""
    mesh = Mesh().up()
    mesh.must("rules add drop 11.0.0.1")
    mesh.must("rules backup rules.txt")
    for _ in range(2):
        before = mesh.local("s1", "/v1/lease")["enforced"]
        mesh.kill("c-1", "a1", wipe=True)
        mesh.kill("s1")
        mesh.start(*mesh.nodes())
        mesh.found_again()
        assert not until(lambda: mesh.ctl("rules backup rules.txt").code == 0, 5)
        mesh.must("rules restore rules.txt")
        assert "11.0.0.1" in mesh.must("rules list")
        assert until(lambda: mesh.local("s1", "/v1/lease")["enforced"] > before, 10)


def test_a_write_that_is_retried_across_a_restore_is_enforced_once_it_is_acknowledged():
    mesh = Mesh().up()
    mesh.must("rules add drop 11.0.0.1")
    mesh.must("rules backup rules.txt")
    mesh.kill("c-1", wipe=True)
    mesh.start("c-1")
    mesh.found_again()
    require(until(lambda: is_on_hold(mesh), 30), "the loss was not noticed")
    write = "rules add --list detector --id batch-7 drop 11.0.0.2"
    require(mesh.ctl(write).code != 0, "a write was acknowledged during the hold")
    mesh.must("rules restore rules.txt")
    mesh.must(write)
    time.sleep(2)
    assert not mesh.router.answers_syn(1, "11.0.0.2") and mesh.router.answers_syn(1, "11.0.0.3")
