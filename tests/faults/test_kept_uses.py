"""A moved host's keys are sought under its old service for a retention after each last changed."""
import time

import pytest
from test_edited_services import SHOP, SHORT, THREE, change, shop
from test_old_disks import cut_power

from rig.mesh import Mesh
from rig.shell import require, until


@pytest.mark.sleeps
def test_a_key_that_is_resolved_after_a_move_and_a_voters_absence_is_kept_for_a_retention():
    mesh = Mesh(THREE, extra=SHORT).up()
    mesh.lose(["order"], headers=SHOP)
    mesh.services.append(shop())
    change(mesh)
    cut_power(mesh, "a1")
    time.sleep(150)
    mesh.restart("c-1")  # so that nobody confirms how long the voter was away
    mesh.start("a1")
    mesh.await_service()
    mesh.must("ledger resolve order done --service shop")
    require(mesh.ask(key="order", headers=SHOP).label == "409 key_answer_withheld", "it is not resolved")
    until(lambda: mesh.ask(key="order", headers=SHOP).status == 200, 270, 5)
    assert mesh.runs("order") == 1


@pytest.mark.sleeps
@pytest.mark.parametrize("host", ["shop.example", "till.example"], ids=["one_host", "two_hosts"])
def test_a_payment_behind_a_redirect_from_before_a_move_is_told_to_use_no_new_key(host):
    mesh = Mesh(extra=SHORT).up()

    def begin():
        return mesh.ask(f"/old?status=307&to=http://{host}/pay", "order", headers=SHOP)

    def pay():
        first = begin()
        return (mesh.ask("/pay", "order", headers={"Host": host}) if first.status == 307 else first).label
    require(begin().status == 307, "no redirect")
    mesh.services.append(shop(*sorted({"shop.example", host})))
    change(mesh)
    time.sleep(120)
    require(pay() == "200", "not paid")
    time.sleep(200)
    assert pay() in ("200 replay", "409 key_answer_withheld")
    assert mesh.runs("order") == 2  # the redirect and the payment
