"""A restore ages expiring rules by the wall clock, whatever the nodes have missed."""
import re
from pathlib import Path

from rig.mesh import Mesh
from rig.network import cut, heal
from rig.shell import require, until


def end_of_the_block(file):
    return sum(map(int, re.search(r"Unix time (\d+).*drop \S+ for (\d+)s", Path(file).read_text(), re.S).groups()))


def test_a_restore_revives_no_rule_and_lengthens_none():
    mesh = Mesh().up()
    mesh.must("rules add drop 11.0.0.1 for 1000s")
    mesh.must("rules add allow 11.0.0.9 for 10s")
    mesh.must("rules backup before.txt")
    cut("a1")
    require(until(lambda: "11.0.0.9" not in mesh.must("rules list"), 60), "it did not expire")
    mesh.kill("c-1", wipe=True)
    mesh.kill("s1")
    heal("a1")
    mesh.start("c-1", "s1")
    mesh.found_again()
    assert until(lambda: mesh.ctl("rules restore before.txt").code == 0, 60)
    assert "11.0.0.9" not in mesh.must("rules list")
    mesh.must("rules backup after.txt")
    assert abs(end_of_the_block("after.txt") - end_of_the_block("before.txt")) <= 5  # each is in whole seconds
