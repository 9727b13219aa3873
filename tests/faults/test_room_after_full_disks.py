"""Most voters' and controllers' disks are filled to the last byte, and then freed."""
from rig.mesh import Mesh
from rig.shell import now, require, sh, until


def test_keys_are_taken_again_soon_after_room_is_made():
    mesh, full = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}, controllers=3), ["a1", "c1", "c-1", "c-2"]
    for name in full:
        sh(f"mount -t tmpfs -o size={400 if name in mesh.controllers else 64}m tmpfs state-{name}")
    mesh.up()

    def is_paid():
        return mesh.ask(key=f"pay-{now()}").status == 200

    def fill_and_pay():
        sh("; ".join(f"! cat /dev/zero >>state-{name}/ballast 2>/dev/null" for name in full))
        return is_paid()
    require(not until(fill_and_pay, 20, 0.3), "full disks took a key")
    sh("rm state-*/ballast")
    assert until(is_paid, 10)
