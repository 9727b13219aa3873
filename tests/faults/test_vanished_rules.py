"""Damage that takes a key out of the controllers' store together with its checksum."""
import base64
import json

from rig.mesh import Mesh
from rig.shell import require, sh, until
from test_store_recovery import is_on_hold


def erase(prefix):
    first, end = (base64.b64encode(key.encode()).decode() for key in (prefix, prefix + "~"))
    answer = sh(f"curl -sS --unix-socket /run/c-1/etcd/c-1:2379 http://localhost/v3/kv/deleterange -d '{json.dumps({'key': first, 'range_end': end})}'")
    require(json.loads(answer).get("deleted") == "1", answer)


def test_a_rule_that_vanishes_with_its_checksum_is_still_enforced():
    mesh = Mesh().up()
    version = mesh.json("rules add drop 192.0.2.1")["version"]
    mesh.must("rules add drop 192.0.2.2")
    for folder in ("", "/sum/"):
        erase(f"{folder}rules/log/{version:020}")
    mesh.kill("c-1")
    mesh.start("c-1")
    assert until(lambda: "found --force" in mesh.ctl("status").text, 60)
    mesh.found_again()
    assert until(lambda: is_on_hold(mesh), 60)
    assert not mesh.router.answers_syn(1, "192.0.2.1")
