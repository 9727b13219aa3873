"""A lone gateway starts on an empty disk, and is then given an earlier one."""
import shutil
import signal
import time

import pytest

from rig.client import tally
from rig.mesh import Mesh
from rig.shell import require, sh, until


def swap_disk(mesh, disk=None):
    mesh.kill("a1", wipe=True)
    shutil.rmtree("/run/a1")
    if disk:
        sh(f"cp -a {disk} state-a1")
    mesh.start("a1")


@pytest.mark.parametrize("disk", ["snapshot", "true_disk"])
def test_a_start_on_an_empty_disk_leaves_the_evidence_of_the_earlier_one(disk):
    mesh, keys = Mesh().up(), [f"pay-{n}" for n in range(20)]

    def copy_disk(name):
        mesh.signal_all("a1", signal.SIGSTOP)
        sh(f"cp -a state-a1 {name}")
        mesh.signal_all("a1", signal.SIGCONT)
    require([mesh.ask(key="before").label for _ in range(2)] == ["200", "200 replay"], "the first payment failed")
    copy_disk("snapshot")
    require([tally(mesh.pay(keys)) for _ in range(2)] == [{"200": 20}, {"200 replay": 20}], "the payments failed")
    copy_disk("true_disk")

    swap_disk(mesh)
    require(until(lambda: "too many disks have lost keys" in mesh.ctl("ledger status").text, 30), "the loss went unnoticed")
    time.sleep(3)  # for it to report its empty log
    swap_disk(mesh, disk)
    require(until(lambda: mesh.ask(key="before", timeout=2).label == "200 replay", 30), "the disk was not opened")
    takes_keys = until(lambda: mesh.ask(key="fresh").status == 200, 30 if disk == "true_disk" else 6, 0.5)
    retries = tally(mesh.pay(keys))
    assert [mesh.runs(key) for key in keys] == [1] * 20, retries
    assert (bool(takes_keys), retries) == ((True, {"200 replay": 20}) if disk == "true_disk" else (False, {"503 ledger_unavailable": 20}))
