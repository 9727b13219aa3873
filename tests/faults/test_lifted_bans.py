"""An operator ends an automatic ban by removing its rule."""
from rig.mesh import Mesh
from rig.shell import require, together, until

FLOODER = "100.64.9.9"


def earn_ban(mesh, address):
    """A ban goes by the rate of each connection, so they are few enough for Python to keep them fast."""
    def flood(client):
        until(lambda: client.ask(timeout=2).failure and "banning" in mesh.log("a1"), 60, 0)
    together(flood, [mesh.client(address) for _ in range(10)])
    require(until(lambda: f"drop {address}" in mesh.must("rules list --list abusers"), 10), "it was not banned")


def test_an_address_is_served_again_once_its_ban_is_removed():
    mesh = Mesh(cap=20).up()
    earn_ban(mesh, FLOODER)
    require(until(lambda: mesh.ask().status == 200, 30, 1), "others are refused too")
    mesh.must(f"rules remove --list abusers {FLOODER}")
    until(lambda: mesh.client(FLOODER).ask_once().status == 200, 15, 1)
    answer = mesh.client(FLOODER).ask_once()
    assert answer.label == "200"
