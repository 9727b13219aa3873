"""Several copies of one payment arrive at once in a healthy mesh."""
from rig.client import tally
from rig.mesh import Mesh
from rig.network import spread
from rig.shell import together


def test_copies_that_lose_a_race_are_told_that_the_key_is_running():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]})
    spread(mesh.gateways(), 0.04)
    mesh.up()

    def race(merchant):
        clients = [mesh.client() for _ in range(6)]
        return [answer for n in range(8) for answer in together(lambda client, n=n: client.ask("/pay?delay=3", f"{merchant}-{n}"), clients)]
    labels = tally(answer for answers in together(race, range(12)) for answer in answers)
    assert {mesh.runs(f"{merchant}-{n}") for merchant in range(12) for n in range(8)} == {1}
    assert set(labels) <= {"200", "200 replay", "409 key_running"}, labels
