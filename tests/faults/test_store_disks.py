"""The controllers' store beside a disk that comes from elsewhere, hangs or is damaged."""
import signal
import time
from pathlib import Path

import pytest

from rig.mesh import Mesh
from rig.shell import require, sh, until
from test_store_recovery import THREE_ORIGINS, is_on_hold, writes, writes_at


def has_noted(gateway, version):
    file = Path(f"state-{gateway}/rules-version")
    return file.exists() and int(file.read_text().split()[0]) >= version


def listed(mesh):
    require(until(lambda: mesh.ctl("rules list").code == 0, 40), "no controller leads")
    return mesh.must("rules list")


@pytest.mark.parametrize("reused", ["c-3", "c1"], ids=["controller", "gateway"])
def test_a_machine_from_another_mesh_costs_no_rule(reused):
    mesh = Mesh(THREE_ORIGINS, controllers=3).up()
    mesh.must("rules add drop 192.0.2.1")
    mesh.kill(*mesh.nodes())
    sh("mkdir live; mv state-* etc-* profiles live")

    mesh.init()
    mesh.start(*mesh.nodes())
    mesh.await_ready()
    for n in range(5):
        version = mesh.json(f"rules add drop 198.51.100.{n}")["version"]
    require(until(lambda: has_noted("c1", version), 20), "the gateway notes no version")
    mesh.kill(*mesh.nodes())
    sh(f"mkdir other; mv state-* etc-* profiles other; mv live/* .; rm -r state-{reused}; mv other/state-{reused} .")
    mesh.start(*mesh.nodes())
    assert mesh.ctl("status --wait 60").code == 0
    assert "192.0.2.1" in listed(mesh) and "198.51.100.1" not in listed(mesh)
    assert writes(mesh, "drop 192.0.2.2") and not is_on_hold(mesh)


def test_a_mesh_keeps_its_rules_when_its_authority_is_made_anew():
    mesh = Mesh(THREE_ORIGINS, controllers=3).up()
    mesh.must("rules add drop 192.0.2.1")
    mesh.kill(*mesh.nodes())
    sh("mv profiles/.authority/ledger.key .; rm -r etc-* profiles")
    mesh.init()
    sh("mv ledger.key profiles/.authority")
    mesh.init()
    mesh.start(*mesh.nodes())
    assert mesh.ctl("status --wait 60").code == 0
    assert "192.0.2.1" in listed(mesh)
    assert writes(mesh, "drop 192.0.2.2")


def run_in_place_of_the_controller(mesh, newcomers):
    mesh.controllers = newcomers
    mesh.init()
    mesh.start(*newcomers)
    require(until(lambda: all(map(mesh.local, newcomers)), 30), "they do not start")
    assert not until(mesh.leader, 5)


@pytest.mark.parametrize("newcomers, restarts", [(["c-2"], False), (["c-2"], True), (["c-2", "c-3"], False)],
                         ids=["one", "one_and_a_restart", "two"])
def test_new_controllers_that_first_ran_by_themselves_do_not_empty_the_store(newcomers, restarts):
    mesh = Mesh().up()
    mesh.must("rules add drop 192.0.2.1")
    run_in_place_of_the_controller(mesh, newcomers)
    mesh.kill(*newcomers, *["c-1"] * restarts)

    mesh.controllers = ["c-1", *newcomers]
    mesh.init()
    for name in mesh.controllers:
        mesh.install(name)
    mesh.reload("a1", "s1", *["c-1"] * (not restarts))
    mesh.start(*newcomers, *["c-1"] * restarts)
    assert until(lambda: all_serve(mesh), 60)
    assert "192.0.2.1" in listed(mesh)
    assert until(lambda: writes(mesh, "drop 192.0.2.2"), 20)


def all_serve(mesh):
    return all(mesh.local(name).get("store", {}).get("state") == "serving" for name in mesh.controllers)


def test_a_new_controller_that_still_runs_by_itself_does_not_empty_the_store():
    mesh = Mesh().up()
    mesh.must("rules add drop 192.0.2.1")
    run_in_place_of_the_controller(mesh, ["c-2"])
    mesh.controllers = ["c-1", "c-2"]
    mesh.init()
    mesh.reload("c-2", "c-1")
    require(until(lambda: "store" in mesh.local("c-1", "/v1/nodes/c-2/v1/node"), 20), "the controllers do not meet")
    mesh.reload("a1", "s1")
    assert until(lambda: all_serve(mesh), 60)
    assert "192.0.2.1" in listed(mesh)
    assert until(lambda: writes(mesh, "drop 192.0.2.2"), 20)


@pytest.mark.parametrize("joins", [False, True], ids=["removed", "wiped_and_joined"])
def test_a_site_that_has_heard_only_a_blank_controller_obeys_the_meshs_own_again(joins):
    mesh = Mesh().up()
    mesh.must("rules add drop 192.0.2.1")
    run_in_place_of_the_controller(mesh, ["c-2"])
    mesh.reload("s1")
    require(until(lambda: mesh.local("c-2", "/v1/nodes/s1/v1/node"), 30), "the site does not hear it")
    mesh.kill("c-2", wipe=True)

    mesh.controllers = ["c-1", *["c-2"] * joins]
    mesh.init()
    mesh.reload("c-1", "a1", "s1")
    if joins:
        mesh.install("c-2")
        mesh.start("c-2")
    mesh.await_ready()
    require(until(mesh.router.routes, 20), "the site announces nothing")
    require(until(lambda: mesh.client("100.80.9.9").ask_once().status == 200, 20), "nobody is served")
    mesh.must("rules add drop 100.80.9.9")
    time.sleep(2)
    assert (mesh.client("100.80.9.9").ask_once(timeout=2).status, mesh.ask().status) == (0, 200)
    require(until(lambda: mesh.ctl("steering pin withdraw s1 --force").code == 0, 30), "the pin is refused")
    assert until(lambda: not mesh.router.routes(), 20)


def test_a_forced_store_that_no_gateway_witnessed_outranks_the_old_one_after_a_restart():
    mesh = Mesh(THREE_ORIGINS, controllers=3).up()
    mesh.kill("c-2", "c-3", *mesh.gateways())
    mesh.stop("c-1")
    mesh.start("c-1", words="--force-store")
    listed(mesh)
    mesh.controllers = ["c-1"]
    mesh.init()
    mesh.reload("c-1")
    mesh.restart("c-1")
    require(until(lambda: mesh.ctl("rules resume").code == 0, 40), "the store is not accepted")  # no node can vouch for it
    require(until(lambda: writes(mesh, "drop 192.0.2.3"), 40), "the forced store takes no write")
    mesh.kill("c-1")
    mesh.controllers = ["c-1", "c-2", "c-3"]
    mesh.init()
    for name in mesh.nodes():
        mesh.install(name)
    mesh.reload("s1")
    mesh.start(*mesh.gateways(), *mesh.controllers)
    require(until(lambda: all_serve(mesh), 60), "the store does not resume")
    assert "192.0.2.3" in listed(mesh)


def replace_the_controller_and_bring_it_back(meanwhile, origins=None):
    mesh = Mesh(origins).up()
    mesh.must("rules add drop 192.0.2.1")
    mesh.stop("c-1")
    run_in_place_of_the_controller(mesh, ["c-2"])
    mesh.reload(*mesh.gateways(), "s1")
    assert until(lambda: "found --force" in mesh.ctl("status").text, 30)
    meanwhile(mesh)

    mesh.controllers = ["c-1", "c-2"]
    mesh.init()
    mesh.reload(*filter(mesh.pids, mesh.gateways()), "s1", "c-2")
    mesh.install("c-1")
    mesh.start("c-1")
    assert until(lambda: mesh.local("c-1").get("store", {}).get("state") == "serving", 60)
    return mesh


def test_a_controller_that_was_replaced_by_mistake_brings_its_rules_back():
    def fail_to_write_and_restart(mesh):
        require(mesh.ctl("rules add drop 192.0.2.9").code != 0, "a write was acknowledged without a store")
        mesh.restart("a1")
    mesh = replace_the_controller_and_bring_it_back(fail_to_write_and_restart)
    assert "192.0.2.1" in listed(mesh)
    assert until(lambda: all_serve(mesh), 40)
    assert until(lambda: writes(mesh, "drop 192.0.2.2"), 20)
    require(until(lambda: mesh.ctl("steering pin withdraw s1 --force").code == 0, 30), "the pin is refused")
    assert until(lambda: not mesh.router.routes(), 20)


def test_a_controller_that_was_replaced_by_mistake_serves_although_a_gateway_that_never_knew_it_is_down():
    def wipe_a_gateway_and_kill_it(mesh):
        mesh.kill("c1", wipe=True)
        mesh.start("c1")
        require(until(lambda: mesh.local("c-2", "/v1/nodes/c1/v1/node"), 30), "the gateway does not start")
        time.sleep(1)  # for its answer
        mesh.kill("c1")
        require(until(lambda: not mesh.pids("c1"), 20), "the gateway lives on")
    mesh = replace_the_controller_and_bring_it_back(wipe_a_gateway_and_kill_it, THREE_ORIGINS)
    assert until(lambda: all_serve(mesh), 40)
    assert not mesh.router.answers_syn(1, "192.0.2.1")


@pytest.mark.parametrize("origins", [THREE_ORIGINS, {"c": ["c1", "c2"]}], ids=["of_three", "of_two"])
def test_a_controller_that_was_replaced_by_mistake_brings_its_rules_back_although_a_gateway_was_wiped(origins):
    def wipe_a_gateway(mesh):
        mesh.kill("c1", wipe=True)
        mesh.start("c1")
        require(until(lambda: mesh.local("c-2", "/v1/nodes/c1/v1/node"), 30), "the gateway does not start")
        time.sleep(1)  # for its answer
    mesh = replace_the_controller_and_bring_it_back(wipe_a_gateway, origins)
    assert "192.0.2.1" in listed(mesh)
    assert until(lambda: all_serve(mesh), 40)
    assert until(lambda: writes(mesh, "drop 192.0.2.2"), 40)


@pytest.mark.parametrize("restarts", [False, True], ids=["running", "restarted_alone"])
def test_a_command_to_an_empty_store_is_refused_or_kept_when_the_former_returns(restarts):
    answers = []

    def freeze_unheard(mesh):
        mesh.found_again()
        require(until(lambda: mesh.ctl("steering").code == 0, 20), "nobody steers")
        time.sleep(1)  # for the gateway's answer
        mesh.kill("a1")
        if restarts:
            mesh.restart("c-2")
        require(until(lambda: answers.append(mesh.ctl("steering freeze")) or "frozen" in mesh.ctl("steering").text, 30), "no command runs")
        mesh.kill("c-2")
        mesh.start("a1", "c-2")
        require(until(lambda: mesh.local("a1") and mesh.local("c-2"), 30), "they do not start")
    mesh = replace_the_controller_and_bring_it_back(freeze_unheard)
    require(until(lambda: all_serve(mesh) and mesh.ctl("steering").code == 0, 40), "nobody steers")
    assert answers[-1].code != 0 or "frozen" in mesh.must("steering")


def test_a_blank_controller_that_restarts_and_hears_no_gateway_takes_no_command():
    def freeze_unheard(mesh):
        mesh.kill("a1")
        mesh.restart("c-2")
        require(until(lambda: mesh.local("c-2"), 30), "it does not start")
        assert mesh.ctl("found").code == 2
        assert not until(lambda: mesh.ctl("steering freeze").code == 0, 8)
        mesh.start("a1")
        require(until(lambda: mesh.local("a1"), 30), "the gateway does not start")
    assert "192.0.2.1" in listed(replace_the_controller_and_bring_it_back(freeze_unheard))


def test_a_forced_store_that_is_thrown_away_gives_way_once_the_former_is_forced():
    mesh = Mesh().up()
    mesh.must("rules add drop 192.0.2.1")
    mesh.stop("c-1")
    run_in_place_of_the_controller(mesh, ["c-2"])
    mesh.reload("a1", "s1")
    orders = Path("state-s1/steering-orders")
    obeyed = orders.read_bytes()
    mesh.found_again()
    require(until(lambda: orders.read_bytes() != obeyed, 30), "the site does not hear the forced store")
    mesh.kill("c-2", wipe=True)

    mesh.controllers = ["c-1"]
    mesh.init()
    mesh.reload("a1", "s1")
    mesh.install("c-1")
    mesh.start("c-1", words="--force-store")
    assert until(lambda: "192.0.2.1" in mesh.ctl("rules list").text, 40)
    assert until(lambda: mesh.ctl("steering pin withdraw s1 --force").code == 0, 30)
    assert until(lambda: not mesh.router.routes(), 20)


def test_a_controller_that_was_replaced_by_mistake_keeps_a_store_that_can_be_forced():
    def freeze(mesh):
        mesh.found_again()
        require(until(lambda: mesh.ctl("steering freeze").code == 0, 20), "the command is refused")
    mesh = replace_the_controller_and_bring_it_back(freeze)
    assert until(lambda: "frozen" in mesh.ctl("steering").text, 20)
    assert Path("state-c-1/etcd.replaced").exists()

    mesh.stop("c-1")
    sh("rm -r state-c-1/etcd; mv state-c-1/etcd.replaced state-c-1/etcd")
    mesh.start("c-1", words="--force-store")
    assert until(lambda: "192.0.2.1" in mesh.ctl("rules list").text, 40)
    assert until(lambda: writes(mesh, "drop 192.0.2.2"), 40)


@pytest.mark.parametrize("leads", [False, True], ids=["follower", "leader"])
def test_two_controllers_resume_beside_one_whose_disk_hangs(leads):
    mesh = Mesh(THREE_ORIGINS, controllers=3)
    for name in mesh.controllers:
        sh(f"truncate -s 1G {name}.disk; mkfs.ext4 -q {name}.disk; mount -o loop {name}.disk state-{name}")
    mesh.up()
    leader = until(mesh.leader, 20)
    sick = next(name for name in mesh.controllers if (name == leader) == leads)
    healthy = [name for name in mesh.controllers if name != sick]
    sh(f"fsfreeze -f state-{sick}")
    try:
        require(until(lambda: writes_at(healthy[0], "drop 192.0.2.1"), 60), "two controllers take no write")
        assert until(lambda: mesh.local(sick).get("store", {}).get("state") != "serving", 30)
        mesh.restart(healthy[0])
        assert until(lambda: writes_at(healthy[1], "drop 192.0.2.2"), 60)
    finally:
        sh(f"fsfreeze -u state-{sick}")
    assert mesh.ctl("status --wait 60").code == 0


def await_commit(database, text):
    """etcd would mend damage to an unfinished commit from its log."""
    require(until(lambda: text in database.read_bytes(), 20), f"{text} is not in the database")
    time.sleep(3)


def test_a_bad_bit_at_one_of_three_controllers_lifts_no_block():
    mesh = Mesh(THREE_ORIGINS, controllers=3).up()
    version = mesh.json("rules add drop 192.0.2.1")["version"]
    mesh.must("rules add drop 192.0.2.2")
    database, name = Path(f"state-{until(mesh.leader, 20)}/etcd/member/snap/db"), b"rules/log/%020d" % version
    await_commit(database, b"rules/log/%020d" % (version + 1))
    mesh.kill(*mesh.nodes())

    database.write_bytes(database.read_bytes().replace(name, name.replace(b"log", b"lof")))
    mesh.start(*mesh.nodes())
    mesh.await_service()
    assert "192.0.2.1" in mesh.must("rules list")


def test_a_bad_bit_at_a_running_leader_is_not_handed_on_by_a_rolling_restart():
    mesh = Mesh(THREE_ORIGINS, controllers=3).up()
    mesh.must("rules add --list partners-old drop 192.0.2.1")
    leader = until(mesh.leader, 20)
    database = Path(f"state-{leader}/etcd/member/snap/db")
    await_commit(database, b"partners-old")
    mesh.signal_all(leader, signal.SIGSTOP)
    with database.open("r+b") as file:
        file.write(database.read_bytes().replace(b"partners-old", b"partners-olf"))
    mesh.signal_all(leader, signal.SIGCONT)
    mesh.restart(next(name for name in mesh.controllers if name != leader))
    assert until(Path(f"state-{leader}/etcd.replaced").exists, 30)
    assert mesh.ctl("status --wait 60").code == 0
    assert "partners-old" in listed(mesh)


def test_a_lone_controller_with_a_bad_bit_goes_on_hold_and_can_be_restored_or_forced():
    mesh = Mesh().up()
    mesh.must("rules add --list partners-old drop 192.0.2.1")
    version = mesh.json("rules add drop 192.0.2.2")["version"]
    mesh.must("rules backup rules.txt")
    database = Path("state-c-1/etcd/member/snap/db")
    await_commit(database, b"rules/log/%020d" % version)
    mesh.kill("c-1")
    database.write_bytes(database.read_bytes().replace(b"partners-old", b"partners-olf"))
    mesh.start("c-1")
    assert until(lambda: "found --force" in mesh.ctl("status").text, 60)
    mesh.found_again()
    assert until(lambda: is_on_hold(mesh), 60)
    assert not mesh.router.answers_syn(1, "192.0.2.1")
    mesh.must("rules restore rules.txt")
    assert "partners-old" in mesh.must("rules lists")

    mesh.stop("c-1")
    sh("rm -r state-c-1/etcd; mv state-c-1/etcd.replaced state-c-1/etcd")
    mesh.start("c-1", words="--force-store")
    assert until(lambda: "partners-olf" in mesh.ctl("rules lists").text, 40)


def test_a_bad_bit_in_a_gateways_note_of_the_version_stops_no_write():
    mesh = Mesh().up()
    version = mesh.json("rules add drop 192.0.2.1")["version"]
    require(until(lambda: has_noted("a1", version), 20), "the gateway notes no version")
    mesh.kill("a1")
    file = Path("state-a1/rules-version")
    number, term, rest = file.read_bytes().split(b" ")
    file.write_bytes(b" ".join([number, term[:-1] + bytes([term[-1] ^ 1]), rest]))
    mesh.start("a1")
    assert until(lambda: mesh.local("a1").get("rules", {}).get("vouches") or is_on_hold(mesh), 30)
    assert writes(mesh, "drop 192.0.2.2") and not is_on_hold(mesh)


def test_a_lost_store_is_noticed_although_it_has_reached_the_last_version_of_0_2_0():
    mesh = Mesh().up()
    version = mesh.json("rules add drop 192.0.2.1")["version"]
    mesh.kill("a1", "s1")
    mesh.kill("c-1", wipe=True)
    Path("state-a1/rules-version").write_text(f"{version}\n")  # as 0.2.0 wrote it
    mesh.start("c-1")
    mesh.found_again()
    require(until(lambda: mesh.ctl("rules list").code == 0, 30), "no controller leads")
    while mesh.json("rules add drop 192.0.2.2 --no-wait")["version"] < version:
        pass
    mesh.start("a1", "s1")
    assert until(lambda: is_on_hold(mesh), 12)
