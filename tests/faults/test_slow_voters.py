"""A voter whose disk is very slow must cost no more than a dead one."""
import itertools
from pathlib import Path

from rig.client import tally
from rig.mesh import Mesh
from rig.shell import require, sh, until


def with_slow_disk_at_a1(origins):
    """The disk is slow while the file `slow` exists."""
    sh(f"clang-19 -shared -fPIC -o slow_syncs.so {Path(__file__).with_name('slow_syncs.c')}")
    mesh = Mesh(origins)
    plain, here = mesh.command, Path.cwd()
    mesh.command = lambda name: f"env LD_PRELOAD={here}/slow_syncs.so SLOW_SYNCS={here}/slow " * (name == "a1") + plain(name)
    return mesh.up()


def votes(mesh, name):
    return {"name": name, "voting": True} in mesh.local("c-1", "/v1/ledger")["voters"]


def test_a_slow_voter_stays_out_of_its_seat_so_that_another_may_fail():
    mesh = with_slow_disk_at_a1({"a": ["a1", "a2"], "b": ["b1"], "c": ["c1"]})
    client, keys = mesh.client_of("c1"), itertools.count()

    def pay():
        return client.ask(key=f"pay-{next(keys)}")
    Path("slow").touch()
    require(until(lambda: pay() and not votes(mesh, "a1"), 15), "a1 kept its seat")
    assert not until(lambda: pay() and votes(mesh, "a1"), 14)
    mesh.kill("b1")
    require(until(lambda: not votes(mesh, "b1"), 10), "b1 was not missed")
    assert until(lambda: tally(pay() for _ in range(20)) == {"200": 20}, 5)
    Path("slow").unlink()
    assert until(lambda: votes(mesh, "a1"), 15)


def test_a_slow_voter_that_has_no_stand_in_serves_again_once_it_is_quick():
    mesh = with_slow_disk_at_a1({"a": ["a1"]})
    Path("slow").touch()
    mesh.ask(key="while-slow")
    Path("slow").unlink()
    assert until(lambda: mesh.ask(key="afterwards").status == 200, 10)
    assert mesh.runs("while-slow") <= 1
