"""Two controllers return with empty disks beside one that was away, and nobody forces anything."""
import time
from pathlib import Path

import pytest

from rig.mesh import Mesh
from rig.shell import require, until

BLOCKED = "100.70.1.2"


@pytest.mark.parametrize("others", ["return", "are_removed"])
def test_a_store_beside_two_empty_disks_is_not_trusted_on_the_word_of_a_gateway_that_was_away(others):
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}, controllers=3).up()
    mesh.must("rules add drop 11.0.0.1")
    mesh.kill("c-3", "b1")
    require(until(lambda: mesh.ctl(f"rules add drop {BLOCKED}").code == 0, 60), "no rule is acknowledged")
    newest = mesh.local("s1", "/v1/lease")["enforced"]
    mesh.must("rules backup rules.txt")
    mesh.kill("c-1", "c-2", wipe=True)
    mesh.kill("a1")
    mesh.kill("s1", wipe=True)  # or its note of the version would show the loss
    if others == "are_removed":
        mesh.controllers = ["c-3"]
        mesh.init()
        for name in mesh.nodes():
            mesh.install(name)
    mesh.start("b1", "s1", *mesh.controllers)
    until(lambda: mesh.ctl("rules list").code == 0, 40)
    time.sleep(12)
    mesh.ctl("rules backup rules.txt")
    backup = Path("rules.txt").read_text()
    harms = {"the version fell": 0 < mesh.local("s1", "/v1/lease")["enforced"] < newest,
             "a blocked client is served": mesh.client(BLOCKED).ask_once(timeout=3).status == 200,
             "the backup lost a rule": BLOCKED not in backup}
    assert not any(harms.values()), harms
