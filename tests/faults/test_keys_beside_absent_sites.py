"""A controller reboots while a site is down, so the ledger cannot ask that site for its last change of voters."""
import signal
import time

import pytest
from test_missed_terms import await_keys, pay_at_a1_after_b1_served_alone
from test_old_disks import await_answers, cut_power, pay_and_store, pay_new, restore, says, snapshot, two_sites

from rig.client import tally
from rig.open_bug import excused_if
from rig.shell import require, sh, until

DOUBTED = pytest.mark.open_bug("a gateway that is down or blank makes a majority with the controller that may know of later voters")


def two_origins():
    return two_sites(origins={"a": ["a1"], "b": ["b1"]}).up()


@pytest.mark.parametrize("site, b1", [("down", "woken"), *(pytest.param(*case, marks=DOUBTED) for case in (("up", "down"), ("down", "down"), ("down", "blank")))])
def test_keys_are_taken_after_only_the_controller_reboots(site, b1):
    mesh = two_origins()
    if site == "down":
        cut_power(mesh, "s2")
    mesh.signal_all("b1", signal.SIGSTOP) if b1 == "woken" else cut_power(mesh, "b1")
    await_keys(mesh, "without-b1")
    keys = pay_new(mesh, "pay")
    cut_power(mesh, "c-1")
    mesh.signal_all("b1", signal.SIGCONT)
    if b1 == "blank":
        sh("rm -r state-b1")
        mesh.start("b1")
    mesh.start("c-1")
    await_answers(mesh)

    def takes_keys():
        return mesh.ask(key="new", timeout=5).status == 200
    is_served = until(takes_keys, 15)
    if not is_served:
        mesh.start("b1" if b1 == "down" else "s2")
    with excused_if(b1 != "woken" and until(takes_keys, 60)):
        assert is_served
    assert until(lambda: tally(mesh.pay(keys)) == {"200 replay": 8}, 20)
    assert {mesh.runs(key) for key in keys} == {1}


@pytest.mark.parametrize("site", ["kept", "removed"])
def test_no_key_runs_again_after_an_edit_while_the_ledger_awaits_a_site(site):
    mesh = two_origins()
    mesh.kill("s2")
    snapshot(mesh, "c-1")
    keys = pay_at_a1_after_b1_served_alone(mesh)
    cut_power(mesh, "a1", "c-1", "s1")
    restore()
    mesh.start("b1", "c-1", "s2")
    await_answers(mesh)
    require(says(mesh, "known only to a1"), "the ledger does not wait")
    if site == "removed":
        del mesh.sites["s1"]
    mesh.init()
    mesh.reload("c-1", "b1", "s2")
    until(lambda: mesh.pay(keys) and any(mesh.runs(key) > 1 for key in keys), 8)
    most_runs = max(map(mesh.runs, keys))
    assert most_runs == 1


@pytest.mark.parametrize("copy, deleted", [("files", "after_the_start"), ("files", "before_the_start"), ("blocks", "after_the_start"), ("profile_too", "never")])
def test_no_key_runs_again_when_a_site_that_is_newer_than_the_snapshot_is_deleted(copy, deleted):
    mesh = two_sites(origins={"a": ["a1"], "b": ["b1"]})
    links = mesh.sites.pop("s1")
    mesh.up()
    await_keys(mesh, "first")
    snapshot(mesh, "c-1")
    if copy == "profile_too":
        sh("cp -a etc-c-1 snapshot/")
    if copy == "blocks":  # this file then comes back with its inode
        sh("ln -f state-c-1/ledger-reach snapshot/state-c-1/")
    cut_power(mesh, "a1")
    await_keys(mesh, "without-a1")
    cut_power(mesh, "b1", "s2")
    mesh.sites["s1"] = links
    mesh.init()
    mesh.reload("c-1")
    mesh.install("a1")
    mesh.start("a1", "s1")
    await_keys(mesh, "without-b1")
    keys = pay_and_store(mesh, "pay")
    cut_power(mesh, "a1", "c-1", "s1")
    sh("rm -r state-c-1; mv snapshot/* .") if copy == "blocks" else restore()
    survivors = ("b1", "c-1", "s2")
    if deleted != "before_the_start":
        mesh.start(*survivors)
        assert says(mesh, "known only to a1")
    if deleted != "never":
        del mesh.sites["s1"]
        mesh.init()
        for name in mesh.nodes():
            mesh.install(name)
        mesh.reload(*survivors) if deleted == "after_the_start" else mesh.start(*survivors)
    await_answers(mesh)
    runs_again = until(lambda: mesh.pay(keys) and any(mesh.runs(key) > 1 for key in keys), 30 if copy == "blocks" else 8)
    assert not runs_again
    assert says(mesh, "force-change --without a1" if deleted == "never" else "s1 may know of later voters")
    if deleted == "never":
        mesh.reload(*survivors)
        mesh.start("s1")
    mesh.start("a1")
    assert until(lambda: tally(mesh.pay(keys)) == {"200 replay": 8} and mesh.ask(key="new").status == 200, 40)


UNSEEN = pytest.mark.open_bug("beside a deleted site that never ran, a rebooted controller looks like one on a copy of its blocks")


@pytest.mark.parametrize("remedy", ["gateway", "force", pytest.param("none", marks=UNSEEN)])
def test_keys_are_taken_after_a_site_came_and_went_while_the_controller_was_off(remedy):
    mesh = two_sites(origins={"a": ["a1"], "b": ["b1"]})
    links = mesh.sites.pop("s1")
    mesh.up()
    await_keys(mesh, "first")
    cut_power(mesh, "a1")
    await_keys(mesh, "without-a1")
    keys = pay_and_store(mesh, "pay")
    cut_power(mesh, "c-1", "b1", "s2")
    mesh.sites["s1"] = links
    mesh.init()
    del mesh.sites["s1"]
    mesh.init()
    for name in mesh.nodes():
        mesh.install(name)
    mesh.start("b1", "c-1", "s2")
    await_answers(mesh)
    awaits_site = says(mesh, "s1 may know of later voters")
    if remedy == "gateway":
        mesh.start("a1")
    if remedy == "force":
        mesh.must("ledger force-change")
    is_served = until(lambda: mesh.ask(key="new", timeout=5).status == 200, 8 if remedy == "none" else 40)
    with excused_if(remedy == "none" and awaits_site):
        assert is_served
    assert until(lambda: tally(mesh.pay(keys)) == {"200 replay": 8}, 20)
    assert {mesh.runs(key) for key in keys} == {1}


@pytest.mark.parametrize("a1", ["down", "blank"])
def test_a_gateway_that_never_stopped_does_not_vouch_for_a_controller_on_a_snapshot(a1):
    mesh = two_origins()
    await_keys(mesh, "first")
    cut_power(mesh, "a1")
    await_keys(mesh, "without-a1")
    mesh.kill("s2")
    snapshot(mesh, "c-1")
    mesh.signal_all("b1", signal.SIGSTOP)
    time.sleep(5)
    mesh.start("a1")
    await_keys(mesh, "without-b1")
    keys = pay_new(mesh, "pay")
    cut_power(mesh, "a1", "c-1", "s1")
    restore()
    mesh.signal_all("b1", signal.SIGCONT)
    mesh.start("c-1", "s2")
    await_answers(mesh)
    if a1 == "blank":
        sh("rm -r state-a1")
        mesh.start("a1")
        assert says(mesh, "may be an old copy until it has heard from s1")
        cut_power(mesh, "a1")
        mesh.start("a1")
    assert not until(lambda: mesh.pay(keys) and any(mesh.runs(key) > 1 for key in keys), 8)
    assert says(mesh, "s1 may know of later voters")
