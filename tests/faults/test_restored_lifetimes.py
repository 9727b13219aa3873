"""How much of a backup's age a restore counts against expiring rules."""
import re
import time
from pathlib import Path

import pytest

from rig.mesh import Mesh
from rig.open_bug import excused_if
from rig.shell import require, until


@pytest.mark.parametrize("before", ["rules status", "rules restore rules.txt", "rules resume"], ids=["first", "repeated", "resumed"])
def test_any_restore_keeps_a_block_whose_time_stood_still(before):
    mesh = Mesh().up()
    mesh.must("rules add drop 11.0.0.1 for 1h")
    mesh.must("rules add drop 11.0.0.2 for 12s")
    mesh.must("rules backup rules.txt")
    mesh.kill("c-1", wipe=True)
    time.sleep(13)
    mesh.start("c-1")
    mesh.found_again()
    mesh.must(before)
    mesh.must("rules restore rules.txt")
    rules = mesh.must("rules list")
    assert "11.0.0.1" in rules and "11.0.0.2" in rules


@pytest.mark.parametrize("nodes", [["s1"], pytest.param(["s1", "a1"], marks=pytest.mark.open_bug(
    "no disk tells when the store was lost"))], ids=["every_site_restarted", "every_node_restarted"])
def test_a_restore_leaves_out_an_outage_in_which_other_nodes_restart(nodes):
    mesh = Mesh().up()
    mesh.must("rules add drop 11.0.0.1 for 1h")
    mesh.must("rules add drop 11.0.0.2 for 12s")
    mesh.must("rules backup rules.txt")
    mesh.kill("c-1", wipe=True)
    mesh.kill(*nodes)
    time.sleep(14)
    mesh.start("c-1", *nodes)
    mesh.found_again()
    mesh.must("rules restore rules.txt")
    rules = mesh.must("rules list")
    with excused_if("a1" in nodes and "11.0.0.1" in rules):
        assert "11.0.0.2" in rules


def test_a_later_leader_leaves_out_the_outage_and_nothing_else():
    mesh = Mesh().up()
    mesh.must("rules add drop 11.0.0.1 for 1000s")
    mesh.must("rules backup before.txt")
    mesh.kill("c-1", wipe=True)
    lost = time.time()
    time.sleep(10)
    mesh.start("c-1")
    mesh.found_again()
    require(until(lambda: "ON HOLD" in mesh.ctl("rules status").text, 30), "the loss was never noticed")
    outage = time.time() - lost
    mesh.must("rules restore before.txt")
    restored = time.time()
    mesh.must("rules backup after.txt")
    time.sleep(5)
    mesh.restart("c-1")
    mesh.await_ready()
    for file, least, most in (("before.txt", outage, restored - lost), ("after.txt", 0, 0)):
        mesh.must(f"rules restore {file}")
        mesh.must("rules backup now.txt")
        assert least - 4 <= end_of_the_rule("now.txt") - end_of_the_rule(file) <= most + 4  # each is in whole seconds


def end_of_the_rule(file):
    return sum(map(int, re.search(r"Unix time (\d+).* for (\d+)s", Path(file).read_text(), re.S).groups()))
