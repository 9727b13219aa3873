"""A certificate's subject is no secret, so a stranger who types it must not use up that merchant's limit."""
import pytest

from rig.certificates import certificate
from rig.mesh import Mesh, Service
from test_rule_evasion import account, enforce


@pytest.mark.parametrize("condition, header", [
    pytest.param("header Client-Cert-Subject '*shop*'", "Client-Cert-Subject", id="header"),
    pytest.param("path /pay per account", "X-API-Key", id="per_account"),
    pytest.param("{account}", "X-API-Key", id="account")])
def test_a_stranger_spends_none_of_a_merchants_limit(condition, header):
    authority = certificate("merchants", authority=True)
    certificate("shop", "merchants")
    mesh = Mesh(services=[Service(), Service("merchants", 443, tls="tls", lines=f'client_ca = "{authority}"')]).up()
    enforce(mesh, f"limit 5 requests {condition.format(account=account(mesh, 'CN=shop'))} every 1h")
    assert [mesh.ask(headers={header: "CN=shop"}).status for _ in range(3)] == [200] * 3
    statuses = [mesh.client(identity="shop", service=1).ask().status for _ in range(6)]
    assert statuses == [200] * 5 + [429]
    if header == "X-API-Key":  # which an operator may have meant to limit
        assert [mesh.ask(headers={header: "CN=shop"}).status for _ in range(3)] == [200, 200, 429]
