"""An operator ends an automatic ban by removing its rule."""
from rig.mesh import Mesh
from rig.shell import require, together, until

FLOODER = "100.64.9.9"


def test_an_address_is_served_again_once_its_ban_is_removed():
    mesh = Mesh(cap=20).up()

    def flood(client):
        until(lambda: client.ask(timeout=2).failure and "banning" in mesh.log("a1"), 60, 0)
    together(flood, [mesh.client(FLOODER) for _ in range(40)])
    require(until(lambda: f"drop {FLOODER}" in mesh.must("rules list --list abusers"), 10), "it was not banned")
    require(until(lambda: mesh.ask().status == 200, 30, 1), "others are refused too")
    mesh.must(f"rules remove --list abusers {FLOODER}")
    until(lambda: mesh.client(FLOODER).ask_once().status == 200, 15, 1)
    answer = mesh.client(FLOODER).ask_once()
    assert answer.label == "200"
