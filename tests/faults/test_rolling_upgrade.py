"""The last release and this one run together, and a mesh goes from one to the other a node at a time."""
from pathlib import Path

import pytest

from rig.application import pay
from rig.client import tally
from rig.mesh import Mesh
from rig.network import link
from rig.payers import Payers
from rig.shell import BIN, BUILD, require, sh, until

OLD, NEW = BUILD / "previous/seawall", BIN / "seawall"


class MixedMesh(Mesh):
    """Nodes run the program that is installed, which is at first the last release's."""

    def __init__(self, *arguments, **settings):
        super().__init__(*arguments, **settings)
        require(OLD.exists(), "run scripts/build-previous first")
        self.program = Path("seawall").resolve()
        self.install_program(OLD)

    def install_program(self, program):
        sh(f"install {program} {self.program}")

    def old_nodes(self):
        return [name for name, process in self.processes.items() if "(deleted)" in sh(f"readlink /proc/{process.pid}/exe")]

    def upgrade(self, name, in_place):
        self.must(f"restart {name}") if in_place else self.restart(name)
        require(until(lambda: self.local(name).get("lacks") == [], 90), f"{name} did not get ready")
        self.await_ready()


def pay_on_detours(mesh, sick):
    """Those origins' applications fail their checks, until each one's gateway has had a payment run at a healthy origin."""
    def fail_checks(request):
        request.answer(500) if request.path == "/health" and request.server.origin in sick else pay(request)

    def takes_detour(client):
        key = f"detour-{sick}-{len(answers)}"
        answers[key] = client.ask(key=key)
        return any(receipt.key == key and receipt.origin not in sick for receipt in mesh.receipts)
    answers, groups = {}, [[mesh.client_of(f"{origin}1") for _ in range(8)] for origin in sick]
    with mesh.handling_with(fail_checks):
        require(until(lambda: not any(mesh.local(f"{origin}1")["proxy"]["healthy_applications"] for origin in sick), 30), "they stayed healthy")
        for clients in groups:
            assert until(lambda: takes_detour(next(client for client in clients if client.sock)), 30, 1)
    require(until(lambda: all(mesh.local(name)["lacks"] == [] for name in mesh.gateways()), 30), "they stayed sick")
    assert tally(answers.values()) == {"200": len(answers)}
    assert [answer.body for answer in mesh.pay(answers)] == [answer.body for answer in answers.values()]


@pytest.mark.slow
def test_a_mesh_is_upgraded_one_node_at_a_time_under_payments_and_detours():
    mesh = MixedMesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}, controllers=3, sites={"s1": [link(1)], "s2": [link(2)]},
                     extra='[gateway]\ndrain_s = 5\n[gateway.service.payments]\nhealth_path = "/health"\n').up()
    mesh.lose(["lost"])
    mesh.must("rules add drop requests path /old")
    idle = mesh.client_of("a1")
    with Payers([mesh.client_of(name) for name in mesh.gateways() * 2]) as quick:
        mesh.install_program(NEW)
        for name in mesh.controllers:
            mesh.upgrade(name, in_place=False)
        mesh.upgrade("a1", in_place=True)

        require(mesh.old_nodes() == ["b1", "c1", "s1", "s2"], mesh.old_nodes())
        pay_on_detours(mesh, "a")
        pay_on_detours(mesh, "bc")
        mesh.must("rules add drop requests path /new")
        mesh.must("rules add drop 100.80.0.77")
        assert until(lambda: {mesh.client_of(name).ask_once("/new").label for name in mesh.gateways()} == {"403 blocked"}, 10)
        assert until(lambda: mesh.client("100.80.0.77").ask_once(timeout=1).label == "timeout", 10)

        with Payers([mesh.client_of(name) for name in mesh.gateways() * 3], seconds_each=3) as slow:
            for name in ("b1", "c1", "s1", "s2"):
                mesh.upgrade(name, in_place=name != "c1")
    assert mesh.old_nodes() == []
    for payers in (quick, slow):
        assert set(tally(payers.answers.values())) == {"200"} and payers.are_all_replayed(mesh)
    assert [entry["key"] for entry in mesh.json("ledger lost")["lost"]] == ["lost"]
    assert [idle.ask(path).label for path in ("/pay", "/old", "/new")] == ["200", "403 blocked", "403 blocked"]


def test_a_mesh_that_the_last_release_set_up_is_founded_with_its_permit():
    mesh, permit = MixedMesh(), Path("profiles/.authority/unfounded")
    mesh.init()
    require(permit.exists(), "there is no permit")
    mesh.install_program(NEW)
    mesh.router.start()
    mesh.start(*mesh.nodes())
    mesh.await_service()
    assert mesh.founder.wait(30) == 0 and not permit.exists()
