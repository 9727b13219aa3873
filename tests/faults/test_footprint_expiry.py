"""A footprint must last as long as the key that it leads to."""
import time

import pytest
from test_edited_services import SHORT
from test_neighbouring_services import SECOND, served

from rig.certificates import certificate
from rig.mesh import Mesh, Service
from rig.shell import now, require


@pytest.mark.sleeps
@pytest.mark.parametrize("certified", [False, True], ids=["open", "certified"])
def test_a_resolved_payment_is_known_at_another_default_for_as_long_as_at_its_own(certified):
    secure, authority = {"port": 443, "tls": "tls"}, certificate("merchants", authority=True)
    certificate("merchant", "merchants")
    lines = f'client_ca = "{authority}"' * certified
    mesh = Mesh(services=[Service("open", **secure), Service(address=SECOND, lines=lines, **secure)], extra=SHORT).up()

    def pay(service):
        return served(mesh, service, identity="merchant").ask_once("/pay?hang_up=1", "order").label
    require(pay(1).startswith("502"), "the outcome was not lost")
    lost = now()
    time.sleep(200)
    mesh.must("ledger resolve order done --service payments" + " --account CN=merchant" * certified)
    require(pay(0) == "409 key_answer_withheld", "the other default does not find the key")
    time.sleep(lost + 320 - now())
    require(pay(1) == "409 key_answer_withheld", "the key has expired")
    retry = pay(0)
    assert mesh.runs("order") == 1, retry
