"""`ledger resolve` while the voters' disks are below their reserve."""
from pathlib import Path

import pytest

from rig.mesh import Mesh
from rig.shell import require, sh, until

SHAPES = {"lone": {"a": ["a1"]}, "three": {"a": ["a1"], "b": ["b1"], "c": ["c1"]}}


@pytest.mark.parametrize("shape", SHAPES)
def test_a_key_that_is_resolved_as_done_on_full_disks_does_not_run_again(shape):
    mesh, keys, path = Mesh(SHAPES[shape]), ["plain", "answered", "unpaid"], "/pay?status=502"
    for name in mesh.gateways():
        sh(f"mount -t tmpfs -o size=64m tmpfs state-{name}")
    mesh.up()
    labels = [mesh.ask(path, key).label for key in keys * 2]
    require(labels == ["502"] * 3 + ["502 replay"] * 3, labels)
    for name in mesh.gateways():
        sh(f"fallocate -l 61m state-{name}/another-programs-log")
    require(until(lambda: all(mesh.local(name)["ledger"]["voter"] == "full" for name in mesh.gateways()), 20), "not full")

    Path("body.json").write_text('{"paid": true}')
    said = [mesh.ctl(f"ledger resolve {words}") for words in ("plain done", "answered done --answer body.json --status 201", "unpaid not-run")]
    sh("rm state-*/another-programs-log")
    mesh.await_service()
    require(until(lambda: mesh.ask(key="fresh").status == 200, 20), "no new key is taken")
    retries = [mesh.ask(path, key).label for key in keys]
    assert [mesh.runs(key) for key in keys] == [1, 1, 2], (said, retries)
    assert said[0].code == said[2].code == 0, said
    assert said[1].code == 0 or "lack room for the answer" in said[1].text, said
