"""What a request is told when it meets the footprint of another certificate."""
import threading
import uuid

import pytest
from test_neighbouring_services import SECOND, served
from test_whose_key import holder_of, with_client_certificates

from rig.certificates import certificate
from rig.mesh import Mesh, Service
from rig.shell import background, require, sh, together, until

KEY = "1dff658a-c5d0-43ad-8ba1-403baa8c14d8"


@pytest.mark.parametrize("name", ["old", "new"])
def test_two_attempts_at_once_are_not_both_told_that_the_other_ran(name):
    mesh = with_client_certificates()
    mesh.origins = {"a": ["a1"], "b": ["b1"], "c": ["c1"]}
    mesh.up()
    clients = [holder_of(mesh, f"/CN={one}", "") for one in ("old", name)]
    require(all(client.ask().status == 200 for client in clients), "a client is not served")
    told = {key: together(lambda client: client.ask(key=key).label, clients) for key in (str(uuid.uuid4()) for _ in range(300))}
    assert max(map(mesh.runs, told)) <= 1
    untrue = [labels for key, labels in told.items() if "409 key_answer_withheld" in labels and not mesh.runs(key)]
    assert len(untrue) == 0


@pytest.mark.parametrize("name", ["old", "new"])
def test_a_retry_under_another_name_is_told_to_wait_for_an_attempt_that_may_yet_be_declined(name):
    mesh, may_answer = with_client_certificates().up(), threading.Event()
    old, renewed = (holder_of(mesh, f"/CN={one}", "") for one in ("old", name))

    def decline_late(request):
        request.read_body()
        if request.key:
            may_answer.wait(20)
        request.answer(503 if request.key else 200, b"", {"Seawall-Not-Run": "true"})
    mesh.handle_with(decline_late)
    background(lambda: old.ask(key=KEY))
    require(until(lambda: mesh.runs(KEY), 10), "the first attempt did not arrive")
    retry = renewed.ask(key=KEY).label
    may_answer.set()
    assert retry == "409 key_running"


@pytest.mark.parametrize("names", [
    pytest.param("DNS:shop.example", id="same"),
    pytest.param("DNS:shop.example,DNS:api.shop.example", id="further")])
def test_accounts_keep_their_own_keys_when_their_certificate_gains_a_name(names):
    mesh = with_client_certificates()
    mesh.extra = '[gateway.service.payments]\naccount_header = "Account"\n'
    first = holder_of(mesh.up(), "/", "DNS:shop.example").ask(key="order-1001", headers={"Account": "m1"})
    require(first.label == "200", "the first payment failed")
    sh(f"openssl req -x509 -key client.key -subj / -CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE "
       f"-addext subjectAltName=critical,{names} -out client.pem")
    second = mesh.client(identity="client", service=1).ask(key="order-1001", headers={"Account": "m2"}).label
    assert second == "200"


@pytest.mark.parametrize("certified", [False, True], ids=["open", "certified"])
def test_a_client_that_followed_a_certified_redirect_at_another_default_is_advised_no_new_key(certified):
    secure, authority = {"port": 443, "tls": "tls"}, certificate("merchants", authority=True)
    certificate("merchant", "merchants")
    mesh = Mesh(services=[Service("open", **secure), Service(address=SECOND, lines=f'client_ca = "{authority}"' * certified, **secure)]).up()
    before, after = (served(mesh, service, identity="merchant") for service in (1, 0))
    first = "/start?status=307&to=/pay"
    require([before.ask(first, KEY).label, after.ask("/pay", KEY).label] == ["307", "200"], "the payment failed")
    again = after.ask(first, KEY).label
    assert mesh.runs(KEY) == 2
    assert again in ("307 replay", "409 key_answer_withheld")
