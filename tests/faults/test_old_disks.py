"""Meshes in which one host's votes are a majority, and that host comes back with an old copy of its disk."""
import itertools
import signal
import threading
import time
from pathlib import Path

import pytest

from rig.client import tally
from rig.mesh import Mesh
from rig.network import cut, link
from rig.shell import background, require, sh, until

OLD_DISK = "too many disks have lost keys"


def two_sites(**settings):
    return Mesh(sites={"s1": [link(1)], "s2": [link(2)]}, **settings)


def with_controller_beside_a1(mesh):
    sh("ip address flush dev back", "c-1")
    sh(f"ip address add {mesh.address['c-1']}/24 dev back", "a1")
    sh("mount --bind /run/netns/a1 /run/netns/c-1")
    return mesh


def snapshot(mesh, *names):
    mesh.signal_all(names[0], signal.SIGSTOP)
    sh(f"mkdir snapshot; cp -a {' '.join(f'state-{name}' for name in names)} snapshot/")
    mesh.signal_all(names[0], signal.SIGCONT)


def cut_power(mesh, *names):
    mesh.kill(*names)
    require(until(lambda: not any(map(mesh.pids, names)), 20), "a node lives on")
    sh("rm -rf " + " ".join(f"/run/{name}/*" for name in names))


def restore():
    for state in Path("snapshot").iterdir():
        sh(f"rm -r {state.name}; cp -a {state} .")


def await_answers(mesh):
    require(until(lambda: all(mesh.ask("/", method="GET", timeout=2).status == 200 for _ in range(8)), 60), "nothing is served")


def says(mesh, words):
    return until(lambda: words in mesh.ctl("status").text and words in mesh.ctl("ledger status").text, 30)


def pay_new(mesh, prefix):
    keys = [f"{prefix}-{n}" for n in range(8)]
    answers = tally(mesh.pay(keys))
    require(answers == {"200": 8}, answers)
    return keys


def pay_and_store(mesh, prefix):
    """A response leaves before it is stored. Once one voter has them all, a later claim takes them to a majority's disks."""
    keys = pay_new(mesh, prefix)
    require(until(lambda: tally(mesh.pay(keys)) == {"200 replay": 8}, 60), "the responses were not stored")
    require(until(lambda: mesh.ask(key=f"after-{prefix}", timeout=30).status == 200, 60), "no later key is taken")
    return keys


def assert_none_runs_again(mesh, keys):
    await_answers(mesh)
    assert not until(lambda: mesh.pay(keys) and any(mesh.runs(key) > 1 for key in keys), 4)


def test_a_snapshot_from_just_before_a_power_cut_is_known_under_load():
    mesh, paid, is_over = Mesh().up(), [], threading.Event()
    numbers = itertools.count()

    def pay():
        client = mesh.client()
        while not is_over.is_set():
            key = f"pay-{next(numbers)}"
            if client.ask(key=key, timeout=2).status == 200:
                paid.append(key)
    for _ in range(16):
        background(pay)
    require(until(lambda: len(paid) > 1000, 30), "the load did not start")
    snapshot(mesh, "a1")
    before = len(paid)
    require(until(lambda: len(paid) > before + 50, 10, 0.001), "the load did not go on")
    cut_power(mesh, *mesh.nodes())
    is_over.set()
    restore()
    mesh.start(*mesh.nodes())
    assert_none_runs_again(mesh, list({receipt.key for receipt in mesh.receipts if receipt.key} - set(paid[:before - 50])))
    assert says(mesh, OLD_DISK)
    assert tally(mesh.pay(paid[:100])) == {"200 replay": 100}
    mesh.must("ledger force-change")
    assert until(lambda: mesh.ask(key="new").status == 200, 20)


def test_the_last_origin_that_is_not_retired_is_known_on_a_snapshot():
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}).up()
    mesh.must("ledger retire b")
    require(until(lambda: mesh.json("ledger status")["moving_ranges"] == 0, 30), "the ledger did not settle")
    client = mesh.client_of("b1")
    snapshot(mesh, "a1")
    require(client.ask(key="pay").status == 200, "the payment failed")
    cut_power(mesh, *mesh.nodes())
    restore()
    mesh.start(*mesh.nodes())
    assert_none_runs_again(mesh, ["pay"])
    assert says(mesh, OLD_DISK)


@pytest.mark.parametrize("origins", [{"a": ["a1", "other"]}, {"a": ["a1"], "b": ["other"]}], ids=["one_origin", "two_origins"])
def test_a_gateway_and_a_controller_on_one_host_are_known_on_a_snapshot(origins):
    mesh = with_controller_beside_a1(Mesh(origins)).up()
    cut_power(mesh, "other")
    require(until(lambda: sum(voter["voting"] for voter in mesh.json("ledger status")["voters"]) == 2, 20), "it still votes")
    await_answers(mesh)
    snapshot(mesh, "a1", "c-1")
    await_answers(mesh)
    keys = pay_new(mesh, "pay")
    cut_power(mesh, "a1", "c-1")
    restore()
    mesh.start("a1", "c-1", "other")
    assert_none_runs_again(mesh, keys)
    assert says(mesh, OLD_DISK)
    mesh.must("ledger force-change")
    assert until(lambda: mesh.ask(key="new").status == 200, 20)


def test_a_snapshot_is_known_when_it_is_restored_a_second_time():
    mesh = with_controller_beside_a1(Mesh()).up()
    snapshot(mesh, "a1", "c-1")
    for prefix in ("first", "second"):
        require(until(lambda: mesh.ask(key=prefix).status == 200, 20), "no key is taken")
        keys = pay_new(mesh, prefix)
        cut_power(mesh, "a1", "c-1")
        restore()
        mesh.start("a1", "c-1")
        assert_none_runs_again(mesh, keys)
        assert says(mesh, OLD_DISK)
        mesh.must("ledger force-change")


@pytest.mark.parametrize("is_old", [True, False], ids=["old_disk", "same_disk"])
def test_a_lone_gateway_waits_for_the_site_that_alone_knows_its_last_keys(is_old):
    mesh = two_sites().up()
    snapshot(mesh, "a1")
    cut_power(mesh, "c-1", "s2")
    await_answers(mesh)
    keys = pay_new(mesh, "pay")
    cut_power(mesh, "a1", "s1")
    if is_old:
        restore()
    mesh.start("a1", "c-1", "s2")
    assert_none_runs_again(mesh, keys)
    assert says(mesh, "the disk of a1 may be an old copy until it has heard from s1")
    mesh.start("s1")
    assert says(mesh, OLD_DISK) if is_old else until(lambda: mesh.ask(key="new").status == 200, 20)


@pytest.mark.parametrize("fate", ["deleted", "blank"])
def test_a_lone_gateway_goes_on_waiting_for_a_site_that_is_deleted_or_blank(fate):
    mesh = two_sites().up()
    pay_new(mesh, "early")
    require(until(lambda: all(Path(f"state-{name}/ledger-reach").exists() for name in ("c-1", "s1", "s2")), 30), "no keeper knows it")
    cut_power(mesh, "a1", "s1")
    if fate == "blank":
        sh("rm -r state-s1")
    else:
        del mesh.sites["s1"]
        mesh.init()
        mesh.install("a1")
        mesh.reload("c-1", "s2")
    mesh.start("a1", *["s1"] * (fate == "blank"))
    assert says(mesh, "the lost disk of s1" if fate == "blank" else "a deleted site")
    mesh.must("ledger force-change")
    assert until(lambda: mesh.ask(key="new", timeout=10).status == 200, 60)


def test_gateways_that_lose_their_last_seconds_are_known():
    mesh, gateways = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}).up(), ("a1", "b1", "c1")
    pay_new(mesh, "early")
    for name in gateways:
        mesh.signal_all(name, signal.SIGSTOP)
    snapshot(mesh, *gateways)
    for name in gateways:
        mesh.signal_all(name, signal.SIGCONT)
    keys = []
    while len(keys) < 40:  # for two seconds at least
        keys.append(f"pay-{len(keys)}")
        require(until(lambda: mesh.ask(key=keys[-1], timeout=30).status == 200, 60), "a payment failed")
        time.sleep(0.05)
    cut_power(mesh, *gateways)
    restore()
    mesh.start(*gateways)
    assert says(mesh, OLD_DISK)
    assert_none_runs_again(mesh, keys)


def test_force_ends_the_wait_for_a_site_that_never_returns():
    mesh = two_sites().up()
    pay_new(mesh, "pay")
    cut_power(mesh, "a1", "s1")
    mesh.start("a1")
    assert says(mesh, "until it has heard from s1")
    mesh.must("ledger force-change")
    assert until(lambda: mesh.ask(key="new", timeout=4).status == 200, 40)


def test_a_lone_gateway_restarts_without_a_site_that_had_gone_and_serves_without_controllers():
    mesh = two_sites(controllers=3).up()
    cut_power(mesh, "s1", "c-3")
    time.sleep(13)  # until their sessions have ended
    keys = pay_and_store(mesh, "before")
    time.sleep(0.5)
    cut_power(mesh, "a1")
    mesh.start("a1")
    assert until(lambda: mesh.ask(key="new", timeout=4).status == 200, 30)
    cut("c-1")
    cut("c-2")
    assert tally(mesh.pay(keys + ["newer"])) == {"200 replay": 8, "200": 1}


def test_a_lone_gateway_runs_no_key_that_no_other_node_can_store():
    mesh = Mesh().up()
    keys = pay_new(mesh, "pay")
    blockers = [Path(f"state-{name}/ledger-reach.new") for name in ("c-1", "s1")]
    for blocker in blockers:
        sh(f"until mkdir {blocker}; do sleep 0.1; done")
    assert mesh.ask(key="new", timeout=10).label == "503 ledger_unavailable" and not mesh.runs("new")
    assert says(mesh, "a controller or a site that can store")
    assert tally(mesh.pay(keys)) == {"200 replay": 8}
    blockers[1].rmdir()
    assert mesh.ask(key="new").label == "200"
    assert mesh.ctl("status --wait 20").code == 0
