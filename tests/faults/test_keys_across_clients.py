"""Retries that reach another service, or come under another certificate, with no edit that shows it."""
import pytest

from rig.mesh import Mesh, Service
from rig.shell import require, sh, together, until
from test_neighbouring_services import ACCOUNTS, HOSTS, SECOND, served
from test_whose_key import holder_of, with_client_certificates


def test_a_payment_that_is_sent_to_two_defaults_at_once_runs_once():
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}, services=[Service(), Service("shop", address=SECOND)]).up()
    clients = [served(mesh, 0), served(mesh, 1)]
    for key in (f"order-{n}" for n in range(8)):
        together(lambda client: client.ask(key=key), clients)
        assert until(lambda: clients[0].ask(key=key).status == 200, 10)
        assert mesh.runs(key) == 1
    assert [client.ask(key="equal", headers={"Host": f"{n}.example"}).label for n, client in enumerate(clients)] == ["200", "200"]


def test_a_second_accounts_equal_key_is_found_when_the_firsts_has_gone():
    mesh = Mesh(services=[Service(), Service("pages", address=SECOND, lines=HOSTS)], extra=ACCOUNTS).up()
    mesh.lose(["order"], headers={"Account": "m1"})
    require(until(lambda: mesh.ask(key="order", headers={"Account": "m2"}).status == 200, 10), "the payment failed")
    mesh.must("ledger resolve order not-run --service payments --account m1 --host pay.example")
    assert served(mesh, 1).ask(key="order", headers={"Account": "m2"}).label == "200 replay"


@pytest.mark.parametrize("lines", ["", HOSTS], ids=["default", "listed"])
def test_a_second_account_that_has_paid_is_not_told_to_use_a_new_key(lines):
    mesh = Mesh(services=[Service(), Service("pages", address=SECOND, lines=lines)], extra=ACCOUNTS).up()
    clients = [served(mesh, 0), served(mesh, 1)]
    labels = [client.ask(key="order", headers={"Account": name}, body=name.encode()).label for client in clients for name in ("m1", "m2")]
    assert labels == ["200", "200", "200 replay", "200 replay"]


def test_a_derived_uuid_is_known_under_a_wholly_renamed_certificate():
    mesh, key = with_client_certificates().up(), "1dff658a-c5d0-53ad-8ba1-403baa8c14d8"
    assert holder_of(mesh, "/", "DNS:old").ask(key=key).label == "200"
    holder_of(mesh, "/", "DNS:new").ask(key=key)
    assert mesh.runs(key) == 1


def test_a_random_key_is_known_under_a_certificate_with_other_names():
    mesh, key = with_client_certificates().up(), "1dff658a-c5d0-43ad-8ba1-403baa8c14d8"
    assert holder_of(mesh, "/", "DNS:old").ask(key=key).label == "200"
    renamed = holder_of(mesh, "/", "DNS:new")
    assert [renamed.ask(key=key).label for _ in range(2)] == ["409 key_in_use"] * 2
    assert mesh.runs(key) == 1
    assert renamed.ask(key=key, body=b"another payment").label == "200"


@pytest.mark.parametrize("stable_names", [False, True], ids=["default", "stable_names"])
def test_a_plain_key_is_known_under_other_names_with_the_same_key_pair(stable_names):
    mesh = with_client_certificates(stable_names).up()
    assert holder_of(mesh, "/", "DNS:old").ask(key="order-1").label == "200"
    sh("openssl req -x509 -key client.key -subj /CN=new -CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE -out client.pem")
    renamed = mesh.client(identity="client", service=1)
    assert [renamed.ask(key="order-1").label for _ in range(2)] == ["409 key_answer_withheld"] * 2
    assert mesh.runs("order-1") == 1
    assert renamed.ask(key="order-1", body=b"another payment").label == "200"


def test_many_certificates_may_send_equal_requests_under_a_plain_key():
    mesh = with_client_certificates(stable_names=True).up()
    assert {holder_of(mesh, f"/CN=shop{n}", "").ask(key="order-1").label for n in range(20)} == {"200"}


def test_a_start_from_the_same_disk_alone_does_not_prove_that_a_gateway_has_ended():
    """A clone of the disk starts just so, while the first host may only be cut off."""
    mesh = Mesh().up()
    mesh.ask("/pay?delay=30", "pay", timeout=2)
    require(until(lambda: mesh.runs("pay"), 10), "the payment did not arrive")
    mesh.signal_all("a1", 9)
    require(until(lambda: not mesh.pids("a1"), 10), "a1 lives on")
    sh("rm -r /run/a1")
    mesh.start("a1")
    require(until(lambda: mesh.ctl("ledger show pay").text.startswith("lost"), 30), "the key is not lost")
    code, text = mesh.ctl("ledger resolve pay not-run")
    assert code != 0 and "--stopped a1" in text
    mesh.must("ledger resolve pay not-run --stopped a1")
