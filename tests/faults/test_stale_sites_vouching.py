"""A site that was cut off cannot say that a forced store has every acknowledged rule."""
import time

from rig.mesh import Mesh
from rig.network import cut, heal
from rig.shell import require, until


def test_a_forced_store_gives_no_backup_on_the_word_of_a_site_that_was_cut_off():
    mesh = Mesh(controllers=3).up()
    mesh.must("rules add drop 11.0.0.1")
    mesh.kill("c-3")
    cut("s1")
    require(until(lambda: mesh.ctl("rules add drop 11.0.0.2").code == 0, 60), "no rule is acknowledged")
    mesh.must("rules backup rules.txt")
    mesh.kill("c-1", "c-2", wipe=True)
    mesh.kill("a1")
    heal("s1")
    mesh.start("c-3", words="--force-store")
    require(until(lambda: mesh.ctl("rules list").code == 0, 40), "no controller leads")
    time.sleep(8)
    mesh.ctl("rules backup rules.txt")
    mesh.start("a1")
    require(until(lambda: "ON HOLD" in mesh.ctl("rules status").text, 30), "the loss was never noticed")
    mesh.must("rules restore rules.txt")
    rules = mesh.must("rules list")
    assert "11.0.0.2" in rules
