"""Services and accounts keep their keys to themselves beside a service that could take their hosts, and never has."""
import pytest

from rig.certificates import certificate
from rig.mesh import Mesh, Service
from rig.shell import BIN, BUILD, require, until

SECOND = "203.0.113.2"
ACCOUNTS = '[gateway.service.payments]\naccount_header = "Account"\n'
HOSTS = 'hosts = ["pay.example"]'


def served(mesh, service, host="pay.example", identity=None):
    def is_served():
        return mesh.client(identity=identity, service=service).ask_once(headers={"Host": host}, timeout=2).status == 200
    require(until(is_served, 30), f"{host} is not served")
    return mesh.client(identity=identity, service=service)


def assert_accounts_are_apart(mesh):
    def pay():
        return [mesh.ask(key="order", body=body, headers={"Account": name}) for name, body in (("m1", b"5"), ("m2", b"5"), ("m3", b"7"))]
    first, again = pay(), pay()
    assert [answer.label for answer in first + again] == ["200"] * 3 + ["200 replay"] * 3
    assert [answer.body for answer in first] == [answer.body for answer in again]


def test_accounts_may_use_equal_keys_beside_a_wildcard_at_another_address():
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}, services=[Service(), Service("pages", address=SECOND, lines='hosts = ["*.example"]')], extra=ACCOUNTS).up()
    assert_accounts_are_apart(mesh)
    assert served(mesh, 1).ask(key="order", body=b"5", headers={"Account": "m2"}).label == "200 replay"
    assert mesh.runs("order") == 3


def test_accounts_may_use_equal_keys_after_an_unrelated_service_is_removed():
    mesh = Mesh(services=[Service(), Service("pages", address=SECOND)], extra=ACCOUNTS).up()
    mesh.services.pop()
    mesh.init()
    mesh.reload()
    assert_accounts_are_apart(mesh.await_service())


def test_certificates_may_use_equal_keys_beside_a_service_that_asks_for_none():
    authority, merchants = certificate("merchants", authority=True), ["m1", "m2"]
    for name in merchants:
        certificate(name, "merchants")
    mesh = Mesh(services=[Service("pages", 443, tls="tls", address=SECOND, lines=HOSTS), Service(port=443, tls="tls", lines=f'client_ca = "{authority}"')],
                extra="[gateway.service.payments]\nstable_certificate_names = true\n").up()
    assert [served(mesh, 1, identity=name).ask(key="order").label for name in merchants * 2] == ["200", "200", "200 replay", "200 replay"]


def test_two_services_may_use_equal_keys_after_an_upgrade():
    mesh = Mesh(services=[Service(), Service("sandbox", address=SECOND, lines='hosts = ["sandbox.example"]')], extra="[gateway]\ndrain_s = 1\n")
    mesh.program = BUILD / "previous/seawall"
    require(mesh.program.exists(), "run scripts/build-previous first")
    mesh.up()
    require([mesh.ask(key="equal").status, mesh.ask("/pay?size=1100000", "unstored").status] == [200, 200], "the payments failed")
    mesh.program = BIN / "seawall"
    for name in ("c-1", "a1"):
        mesh.restart(name)
        mesh.await_service()
    sandbox = served(mesh, 1, "sandbox.example")
    assert [sandbox.ask(key=key, headers={"Host": "sandbox.example"}).label for key in ("equal", "unstored")] == ["200", "200"]
    assert mesh.ask(key="equal").label == "200 replay"


@pytest.mark.parametrize("extra", ["", ACCOUNTS], ids=["plain", "accounts"])
def test_show_leaves_out_the_keys_of_a_service_on_another_port(extra):
    mesh = Mesh(services=[Service(lines=HOSTS), Service("refunds", 81, lines=HOSTS)], extra=extra).up()
    require(mesh.ask(key="order").status == 200, "the payment failed")
    assert mesh.ctl("ledger show order --service refunds").text.startswith("unused")
