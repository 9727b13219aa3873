"""Each history here sends a gateway the bytes of an open bug in test_repeats.py, and needs the opposite outcome.

Whatever makes that test pass fails its twin. journal/decisions/ledger/what-the-ledger-cannot-know.md says why this side is chosen.
"""
import time

from rig.application import pay
from rig.client import request_bytes
from rig.mesh import Mesh
from rig.shell import require


def answering(status, headers):
    return lambda request: (request.read_body(), request.answer(status if request.key else 200, b"", headers))


def test_what_an_application_may_have_meant():
    mesh = Mesh().up()
    # to_the_same_url, and a 503 without Seawall-Not-Run: the same answers come after a charge.
    for status, headers in ((503, {"Retry-After": "1"}), (307, {"Location": "/pay"})):
        key = f"charged-{status}"
        mesh.handle_with(answering(status, headers))
        require(mesh.ask(key=key).status == status, "the application gave another answer")
        mesh.handle_with(pay)
        mesh.ask(key=key)
        assert mesh.runs(key) == 1


def test_who_a_client_may_have_been():
    mesh = Mesh().up()
    # two_merchants: one merchant, who has refreshed its token.
    for name in ("first", "second"):
        mesh.ask(key="order-1002", headers={"Authorization": f"Bearer {name}"})
    assert mesh.runs("order-1002") == 1
    # token_behind_a_redirect: the redirect follows a charge and leads to its receipt, and "new" is a stranger's token.
    first, old, new = "/old?status=307&to=/pay%3Fstatus=401", {"Authorization": "old"}, {"Authorization": "new"}
    require([mesh.ask(path, "pay", headers=old).status for path in (first, "/pay?status=401")] == [307, 401], "no 401 came")
    assert "Location" not in mesh.ask(first, "pay", headers=new).headers


def test_a_connection_outlives_a_refusal_that_its_client_has_read():
    """The twin of never_read."""
    mesh = Mesh().up()
    client = mesh.client()
    require(client.ask(key="used").status == 200, "the payment failed")
    for request, status in ((request_bytes("/other", "used"), b"422"), (request_bytes(key="behind"), b"200")):
        client.sock.sendall(request)
        time.sleep(1.5)
        assert client.sock.recv(65536).split()[1] == status
