"""Rules on accounts, restored into a mesh that was rebuilt with new profiles."""
from rig.mesh import Mesh
from rig.shell import require, sh, until


def test_a_restore_with_new_profiles_blocks_its_accounts_or_says_that_it_cannot():
    mesh = Mesh().up()
    digest = mesh.must("rules account <<< stolen")
    mesh.must(f"rules add drop requests account {digest}")
    mesh.must("rules backup rules.txt")
    assert "account" not in mesh.must("rules restore rules.txt")
    mesh.kill(*mesh.nodes(), wipe=True)
    sh("rm -r profiles etc-*")
    mesh.founds = False
    mesh.init()
    mesh.start(*mesh.nodes())
    mesh.found_again()
    said = mesh.must("rules restore rules.txt")
    require(until(lambda: mesh.ask(timeout=2).status == 200, 40, 1), "no service")
    status = mesh.ask(headers={"Authorization": "Bearer stolen"}).status
    assert "account" in said or status == 403
