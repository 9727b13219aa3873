"""No other spelling, decoy, rename or new secret gets a request past a request rule."""
import base64
from pathlib import Path

import pytest

from rig.certificates import certificate
from rig.client import tally
from rig.mesh import Mesh, Service
from rig.shell import require, sh, until


def enforce(mesh, *rules):
    """In place of the earlier ones."""
    mesh.ctl("rules clear manual")
    for count, added in ((0, ()), (len(rules), rules)):
        for rule in added:
            mesh.must(f"rules add {rule}")
        require(until(lambda: len(mesh.local("a1", "/v1/request-rules")) == count, 10), "the rules did not arrive")


def account(mesh, credential):
    return "account " + mesh.must(f"rules account <<< {credential}")


def statuses(mesh, *headers):
    return [mesh.ask(headers=some).status for some in headers]


def test_header_conditions_see_what_the_client_sent():
    mesh = Mesh().up()
    for name in ("Via", "X-Forwarded-For", "X-Forwarded-Proto", "Connection", "Proxy-Connection", "X-Real-IP", "Referer"):
        for condition, expected in ((f"header {name} '*'", [403, 200]), (f"without {name}", [200, 403])):
            enforce(mesh, f"drop requests {condition}")
            assert statuses(mesh, {name: "keep-alive"}, {}) == expected, condition
    assert statuses(mesh, {"Referer": "x", "Connection": "Referer"}) == [403]


def test_what_the_gateway_says_of_a_client_still_matches_and_cannot_be_forged():
    mesh = Mesh().up()
    enforce(mesh, "drop requests header X-Forwarded-Proto http", "allow requests header X-Forwarded-For 100.90.0.2")
    assert mesh.client("100.90.0.2").ask().status == 200
    assert statuses(mesh, {}, {"X-Forwarded-For": "100.90.0.2"}, {"X-Forwarded-Proto": "https"}) == [403] * 3


def test_a_path_is_refused_in_any_reading_and_allowed_only_in_all():
    mesh = Mesh().up()
    enforce(mesh, "drop requests path /v1/tokens")
    for path in ("//x/v1/tokens", "/\\x/v1/tokens", "//v1/tokens", "/a#/../v1/tokens", "/v1/tokens#a", "/v1/tokens%3Bx"):
        assert mesh.ask(path).label == "403 blocked", path
    assert [mesh.ask(path).status for path in ("//v1/charges", "/x/v1/tokens", "/a%3Bb%20c")] == [200] * 3
    enforce(mesh, "allow requests path '/public/*'", f"drop requests {account(mesh, 'sk_stolen')}")
    paths = ("/public/x", "//public/v1/refunds", "/\\public/v1/refunds", "/public#/../v1/refunds")
    assert [mesh.ask(path, headers={"Authorization": "Bearer sk_stolen"}).status for path in paths] == [200, 403, 403, 403]


def test_a_decoy_hides_no_certificate():
    authority = certificate("merchants", authority=True)
    certificate("shop", "merchants")
    mesh = Mesh(services=[Service(port=443, tls="tls", lines=f'client_ca = "{authority}"')])
    mesh.ask = lambda *arguments, **settings: mesh.client(identity="shop").ask_once(*arguments, **settings)
    mesh.up()
    enforce(mesh, f"drop requests {account(mesh, 'CN=shop')}")
    assert statuses(mesh, {}, {"X-API-Key": "x"}, {"Authorization": ""}) == [403] * 3
    enforce(mesh, "limit 2 requests path /pay per account every 1h")
    assert statuses(mesh, *({"X-API-Key": str(n)} for n in range(4))) == [200, 200, 429, 429]
    enforce(mesh, "drop requests path /pay", f"allow requests {account(mesh, 'CN=bank')}")
    assert statuses(mesh, {"X-API-Key": "CN=bank"}, {"Authorization": "Bearer CN=bank"}) == [403] * 2
    enforce(mesh, "drop requests path /pay", f"allow requests {account(mesh, 'CN=shop')}")
    assert statuses(mesh, {}, {"X-API-Key": "x"}) == [200] * 2


def test_a_decoy_hides_no_credential():
    mesh = Mesh(extra='[gateway.service.payments]\ncredential_headers = ["Session", "Merchant-Key"]\n').up()
    enforce(mesh, f"drop requests {account(mesh, 'sk_stolen')}", f"allow requests {account(mesh, 'sk_own')}")
    assert statuses(mesh, {"Session": "", "Merchant-Key": "sk_stolen"}, {"Merchant-Key": "x", "merchant-key": "sk_stolen"},
                    {"Merchant_Key": "sk_stolen"}, {"X_API_Key": "sk_stolen"}, {"Session": "sk_own", "Merchant-Key": "sk_stolen"},
                    {"Session": "sk_own", "Merchant-Key": "x"}) == [403] * 5 + [200]


def test_a_basic_credential_is_the_same_however_its_base64_is_spelled():
    mesh, stolen = Mesh().up(), base64.b64encode(b"shop:sk_stolen").decode()
    spellings = [stolen, stolen[:-1], stolen + "=", stolen + "AAAA", stolen[:-2] + "5=", stolen[:6] + " ." + stolen[6:]]
    headers = [{"Authorization": f"Basic {one}"} for one in spellings + ["c2hvcDp4"]]
    for named in spellings[:2]:
        enforce(mesh, f"drop requests {account(mesh, named)}")
        assert statuses(mesh, *headers) == [403] * 6 + [200]
    enforce(mesh, "limit 1 requests path /pay per account every 1h")
    assert statuses(mesh, *headers) == [200] + [429] * 5 + [200]
    enforce(mesh, f"drop requests {account(mesh, base64.b64encode(b'shop:').decode())}")  # a key that has no password
    assert statuses(mesh, headers[-1], {}) == [403, 200]


def test_a_limit_per_address_holds_one_ipv6_host():
    mesh = Mesh(ipv6=True).up()
    enforce(mesh, "limit 5 requests path /pay per address every 1h")
    assert tally(mesh.client(f"3fff:1:2:3::{n:x}").ask_once() for n in range(2, 22)) == {"200": 5, "429 rate_limited": 15}
    assert mesh.client("3fff:1:2:4::2").ask_once().status == 200


@pytest.mark.parametrize("edits", [[("pay", 'former_name = "payments"')], [("pay", ""), ("checkout", ""), ("checkout", "")]],
                         ids=["former_name", "twice_without_keys"])
def test_a_rule_outlives_the_renaming_of_its_service(edits):
    keys = "" if edits[0][1] else "ledger = false"
    mesh = Mesh(extra=f"[gateway.service.payments]\n{keys}\n").up()
    enforce(mesh, "drop requests service payments path /admin")
    for name, line in edits:
        mesh.services[0].name, mesh.extra = name, f"[gateway.service.{name}]\n{keys}\n{line}\n"
        mesh.init()
        mesh.reload()
        mesh.await_service()
        assert mesh.ask("/admin").label == "403 blocked"


@pytest.mark.parametrize("has_account_key", [True, False], ids=["new_profiles", "released_profiles"])
def test_a_blocked_credential_stays_blocked_under_a_new_ledger_key(has_account_key):
    mesh = Mesh()
    mesh.init()
    if not has_account_key:
        sh("rm -f profiles/{.authority,a1}/account.key")
    mesh.router.start()
    mesh.start(*mesh.nodes())
    mesh.await_service()
    enforce(mesh, f"drop requests {account(mesh, 'sk_stolen')}")
    Path("profiles/.authority/ledger.key").write_text("5e" * 32)
    mesh.init()
    mesh.install("a1")
    mesh.must("restart a1")
    require(until(lambda: mesh.ctl("ledger force-keys").code == 0, 10), "force-keys failed")
    mesh.await_service()
    assert mesh.ask(key="theft", headers={"X-API-Key": "sk_stolen"}).label == "403 blocked"
