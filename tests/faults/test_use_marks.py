"""The `former_` lines may go one retention after the last key from before the edit was resolved."""
import time

import pytest
from test_edited_services import SHORT

from rig.mesh import Mesh
from rig.shell import now, until


@pytest.mark.sleeps
@pytest.mark.parametrize("later_keys", [0, 3])
def test_resolving_keys_from_after_an_edit_does_not_keep_its_former_lines_needed(later_keys):
    mesh, account = Mesh(extra=SHORT).up(), {"Account": "m1"}
    mesh.lose(["order-0"], headers=account)
    with_accounts = SHORT + '\n[gateway.service.payments]\naccount_header = "Account"\n'
    mesh.extra = with_accounts + "former_account_header = []\n"
    mesh.init()
    mesh.reload()
    time.sleep(15)
    resolved = now()
    for n in range(1 + later_keys):
        mesh.lose([f"order-{n + 1}"], headers=account)
        mesh.must(f"ledger resolve order-{n} done --account m1 --former-account ''")
        time.sleep(60)
    time.sleep(resolved + 310 - now())
    mesh.extra = with_accounts
    mesh.init()
    is_reloaded = until(lambda: mesh.try_reload("a1").code == 0, 30, 3)
    assert mesh.ask(key="new", headers=account).status == 200
    assert is_reloaded
