"""Two services on one port at different addresses, of which each looks for keys among the other's."""
import time

import pytest
from test_neighbouring_services import HOSTS, SECOND, served

from rig.application import pay
from rig.certificates import certificate
from rig.mesh import Mesh, Service
from rig.shell import require, until

SHOP = 'hosts = ["shop.example"]'


@pytest.mark.parametrize("shop", [
    pytest.param({"lines": SHOP}, id="same_address"),
    pytest.param({"address": SECOND}, id="second_default"),
    pytest.param({"address": SECOND, "lines": SHOP}, id="second_address")])
def test_a_key_that_is_running_at_one_service_is_free_at_another_hosts(shop):
    """The first service's handler calls the second, and passes its key on."""
    mesh = Mesh(services=[Service(), Service("shop", servers=(8081,), **shop)]).up()
    caller, inner = served(mesh, 1, "shop.example"), []

    def call_shop(request):
        if request.key:
            inner.extend(caller.ask("/reserve", request.key, b"item=7", headers={"Host": "shop.example"}).label for _ in range(2))
        pay(request)
    mesh.application().handle = call_shop
    require(mesh.ask(key="order-1001").status == 200, "the payment failed")
    assert inner == ["200", "200 replay"]


@pytest.mark.parametrize("moves", [False, True], ids=["stays", "moves"])
def test_a_client_that_followed_a_redirect_at_another_default_may_start_over(moves):
    mesh = Mesh(services=[Service(), Service("shop", address=SECOND)]).up()
    before, after = served(mesh, 0), served(mesh, int(moves))
    first = "/start?status=307&to=/pay"
    require(before.ask(first, "order").label == "307", "it was not redirected")
    require([after.ask(path, "order").label for path in (first, "/pay")] == ["307 replay", "200"], "the payment failed")
    again = after.ask(first, "order").label
    assert again == "307 replay"
    assert mesh.runs("order") == 2


def test_a_key_that_is_lost_at_one_service_is_free_at_another_hosts():
    mesh = Mesh(services=[Service(), Service("shop", address=SECOND)]).up()
    mesh.lose(["order"])
    client = served(mesh, 1)
    assert client.ask(key="order").label == "409 key_outcome_lost"
    assert client.ask(key="order", headers={"Host": "shop.example"}).label == "200"


@pytest.mark.parametrize("controller", ["up", "down"])
def test_a_payment_at_a_new_default_is_known_at_a_gateway_that_has_not_reloaded(controller):
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}).up()
    late = mesh.client_of("b1")
    mesh.services.append(Service("shop", address=SECOND))
    mesh.init()
    if controller == "down":
        mesh.kill("c-1")
    mesh.reload("a1", "s1")
    early = mesh.client(service=1)
    require(until(lambda: early.ask(timeout=1).status == 200, 60), "shop is not served")
    time.sleep(3)
    answers = [client.ask(key="order").label for client in (early, late)]
    assert mesh.runs("order") == 1, answers


@pytest.mark.parametrize("hosts", ["", HOSTS], ids=["default", "listed"])
def test_a_certified_payment_is_known_at_a_default_without_client_ca(hosts):
    secure, authority = {"port": 443, "tls": "tls"}, certificate("merchants", authority=True)
    certificate("merchant", "merchants")
    mesh = Mesh(services=[Service("open", **secure), Service(address=SECOND, lines=f'{hosts}\nclient_ca = "{authority}"', **secure)]).up()
    before, after = (served(mesh, service, identity="merchant") for service in (1, 0))
    key = "1dff658a-c5d0-43ad-8ba1-403baa8c14d8"
    require(until(lambda: before.ask(key=key).status == 200, 10), "the payment failed")
    retry = after.ask(key=key).label
    assert mesh.runs(key) == 1, retry


@pytest.mark.parametrize("setting", ["client_ca", "former_client_ca"])
def test_a_certified_payment_stays_known_at_another_default_when_its_service_gives_up_certificates(setting):
    secure, authority = {"port": 443, "tls": "tls"}, certificate("merchants", authority=True)
    certificate("merchant", "merchants")
    mesh = Mesh(services=[Service("open", **secure), Service(address=SECOND, lines=f'client_ca = "{authority}"', **secure)]).up()
    payer = served(mesh, 1, identity="merchant")
    require(until(lambda: payer.ask(key="order").status == 200, 10), "the payment failed")
    if setting == "former_client_ca":
        mesh.services[1].lines, mesh.extra = "", f'[gateway.service.payments]\nformer_client_ca = "{authority}"\n'
    mesh.init()
    mesh.reload()
    retry = served(mesh, 0, identity="merchant").ask(key="order").label
    assert mesh.runs("order") == 1, retry


@pytest.mark.parametrize("order", [1, -1], ids=["same", "reversed"])
def test_a_footprint_is_found_whatever_the_order_of_key_headers(order):
    secure, authority = {"port": 443, "tls": "tls"}, certificate("merchants", authority=True)
    certificate("merchant", "merchants")
    mesh = Mesh(services=[Service("open", **secure), Service(address=SECOND, lines=f'client_ca = "{authority}"', **secure)],
                extra=f"[gateway.service.open]\nkey_headers = {['Idempotency-Key', 'PayPal-Request-Id'][::order]}\n").up()
    before, after = (served(mesh, service, identity="merchant") for service in (1, 0))
    payment = {"key": "order", "headers": {"PayPal-Request-Id": "request"}}
    require(until(lambda: before.ask(**payment).status == 200, 10), "the payment failed")
    retry = after.ask(**payment).label
    assert mesh.runs("order") == 1, retry


def test_a_certified_payment_is_not_told_to_take_a_new_key_where_another_has_its_key():
    secure, authority = {"port": 443, "tls": "tls"}, certificate("merchants", authority=True)
    certificate("merchant", "merchants")
    mesh = Mesh(services=[Service("open", **secure), Service(address=SECOND, lines=f'client_ca = "{authority}"', **secure)]).up()
    before, after = (served(mesh, service, identity="merchant") for service in (1, 0))
    require(until(lambda: before.ask(key="order").status == 200, 10), "the payment failed")
    require(after.ask(key="order", body=b"another's").status == 200, "the other payment failed")
    assert after.ask(key="order").label == "409 key_answer_withheld"
