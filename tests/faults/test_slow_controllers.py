"""Controllers whose disks are slow to sync, while sites depend on them for their leases."""
import time
from pathlib import Path

import pytest

from rig.mesh import Mesh
from rig.open_bug import excused_if
from rig.shell import require, spawn
from test_store_recovery import THREE_ORIGINS


def slow_syncs(mesh, name, seconds):
    etcd = next(pid for pid in mesh.pids(name) if Path(f"/proc/{pid}/comm").read_text() == "etcd\n")
    spawn(f"syncs-{name}", f"strace -f -qq -e trace=fdatasync,fsync -e inject=fdatasync,fsync:delay_enter={seconds}s -p {etcd}")


@pytest.mark.open_bug("a lease from the controllers waits for an entry in etcd's log")
def test_a_site_keeps_its_lease_from_controllers_with_slow_disks():
    mesh = Mesh(THREE_ORIGINS, controllers=3).up()
    lapses = mesh.metrics("s1")["rules_lease_lapses_total"]
    mesh.kill("b1", "c1")
    for name in mesh.controllers:
        slow_syncs(mesh, name, 0.3)
    held, end = [], time.monotonic() + 20
    while time.monotonic() < end:
        held.append(mesh.metrics("s1")["rules_lease_held"])
        time.sleep(0.1)
    require(all("DELAYED" in mesh.log(f"syncs-{name}") for name in mesh.controllers), "no sync was delayed")
    with excused_if(sum(held) >= 0.8 * len(held)):
        assert mesh.metrics("s1")["rules_lease_lapses_total"] == lapses
