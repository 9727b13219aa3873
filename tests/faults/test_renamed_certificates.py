"""A client's certificate gets a new name, and keeps its key pair."""
import pytest
from test_whose_key import holder_of, with_client_certificates

from rig.shell import require, sh


def renewed_as(mesh, name):
    sh(f"openssl req -x509 -key client.key -subj /CN={name} -CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE -out client.pem")
    return mesh.client(identity="client", service=1)


@pytest.mark.parametrize("name", ["old", "new"])
def test_a_client_that_followed_a_redirect_under_a_new_name_is_advised_no_new_key(name):
    mesh, first = with_client_certificates().up(), "/start?status=307&to=/pay"
    require(holder_of(mesh, "/CN=old", "").ask(first, "order").label == "307", "it was not redirected")
    renewed = renewed_as(mesh, name)
    require(renewed.ask(key="order").label == "200", "the payment failed")
    again = renewed.ask(first, "order").label
    assert mesh.runs("order") == 2
    assert again in ("307 replay", "409 key_answer_withheld")


@pytest.mark.parametrize("name", ["old", "new"])
def test_a_key_pair_is_known_across_a_change_of_account_header(name):
    mesh, account = with_client_certificates().up(), {"Account": "m1"}
    require(holder_of(mesh, "/CN=old", "").ask(key="order", headers=account).label == "200", "the payment failed")
    mesh.extra = '[gateway.service.payments]\naccount_header = "Account"\nformer_account_header = []\n'
    mesh.init()
    mesh.reload()
    retry = renewed_as(mesh, name).ask(key="order", headers=account).label
    assert mesh.runs("order") == 1, retry
