"""Keys that change after their host name has moved to another service."""
import csv
import time

import pytest

from rig.mesh import Mesh
from rig.shell import background, now, require, until
from test_edited_services import SHOP, SHORT, change, shop


def resolve_by_id(mesh):
    [row] = csv.DictReader(mesh.must("ledger lost --csv").splitlines())
    with open("lost.csv", "w") as file:
        csv.writer(file).writerows(zip(*(row | {"outcome": "done"}).items()))
    mesh.must("ledger resolve-all lost.csv")


@pytest.mark.sleeps
def test_batches_keep_their_keys_for_over_a_retention_after_their_host_moved():
    mesh, paths = Mesh(extra=SHORT).up(), {"running": "/pay?lines=400", "ended": "/pay?lines=120"}

    def report_each_second(request):
        request.read_body()
        request.answer(200, None, {"Content-Type": "application/x-ndjson"})
        for _ in range(int(request.query.get("lines", 0)) if mesh.runs(request.key) == 1 else 0):
            request.chunk(b"{}\n")
            time.sleep(1)
        request.chunk(b"")

    def pay(key):
        return mesh.ask(paths[key], key, headers=SHOP).label
    mesh.handle_with(report_each_second)
    for key in paths:
        background(pay, key)
    require(until(lambda: all(map(mesh.runs, paths)), 10), "the batches did not begin")
    mesh.services.append(shop())
    change(mesh)
    time.sleep(315)
    assert [(pay(key), mesh.runs(key)) for key in paths] == [("409 key_running", 1), ("200 replay", 1)]


@pytest.mark.sleeps
def test_keys_that_are_resolved_after_their_host_moved_are_kept_for_a_whole_retention():
    mesh, keys = Mesh(extra=SHORT).up(), ["by-name", "by-id"]
    mesh.lose(keys, headers=SHOP)
    mesh.services.append(shop())
    change(mesh)
    moved = now()
    time.sleep(40)
    mesh.must("ledger resolve by-name done --service shop")
    time.sleep(20)
    resolve_by_id(mesh)
    mesh.restart("a1")
    for key, seconds in zip(keys, (315, 345)):
        time.sleep(max(0, moved + seconds - now()))
        assert (mesh.ask(key=key, headers=SHOP).label, mesh.runs(key)) == ("409 key_answer_withheld", 1)
