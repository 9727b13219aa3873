"""Rules on accounts, restored into a mesh that was rebuilt with new profiles."""
import pytest

from rig.mesh import Mesh
from rig.open_bug import excused_if
from rig.shell import require, sh, until


@pytest.mark.open_bug("a backup does not say which account.key its digests were made with")
def test_a_restore_with_new_profiles_blocks_its_accounts_or_says_that_it_cannot():
    mesh = Mesh().up()
    digest = mesh.must("rules account <<< stolen")
    mesh.must(f"rules add drop requests account {digest}")
    mesh.must("rules backup rules.txt")
    mesh.kill(*mesh.nodes(), wipe=True)
    sh("rm -r profiles etc-*")
    mesh.founds = False
    mesh.init()
    mesh.start(*mesh.nodes())
    mesh.found_again()
    said = mesh.must("rules restore rules.txt")
    require(until(lambda: mesh.ask(timeout=2).status == 200, 40, 1), "no service")
    status = mesh.ask(headers={"Authorization": "Bearer stolen"}).status
    with excused_if(status == 200 and mesh.must("rules account <<< stolen") != digest):
        assert "account" in said or status == 403
