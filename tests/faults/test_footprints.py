"""The footprint that a request with a certificate leaves must stop no payment that has not run."""
import hashlib

import pytest
from test_whose_key import holder_of, with_client_certificates

from rig.shell import require, until


@pytest.mark.parametrize("key", [
    pytest.param("order-1001", id="short"),
    pytest.param(hashlib.sha256(b"order-1001").hexdigest(), id="digest"),
    pytest.param("invoice-20260901-20260930-0000000000004587", id="numbered")])
def test_two_certified_merchants_may_derive_the_same_key(key):
    mesh = with_client_certificates(stable_names=True).up()
    first, second = (holder_of(mesh, f"/CN={name}", "").ask(key=key, headers={"X-API-Key": name}).label for name in ("one", "two"))
    require(first == "200", "the first payment failed")
    assert (second, mesh.runs(key)) == ("200", 2)


@pytest.mark.parametrize("key", [
    pytest.param("order-1001", id="short"),
    pytest.param("1dff658a-c5d0-43ad-8ba1-403baa8c14d8", id="uuid")])
def test_a_key_that_was_resolved_as_not_run_runs_under_a_certificate_with_a_further_name(key):
    mesh = with_client_certificates().up()
    old, renewed = holder_of(mesh, "/", "DNS:shop.example"), holder_of(mesh, "/", "DNS:shop.example,DNS:api.shop.example")

    def hang_up(request):
        request.read_body()
        request.hang_up() if request.key else request.answer()
    with mesh.handling_with(hang_up):
        require(old.ask(key=key).status == 502, "the outcome was not lost")
    require(until(lambda: renewed.ask(key=key).label == "409 key_outcome_lost", 10), "the renewed certificate has other keys")
    require(mesh.json(f"ledger resolve {key} not-run --service payments --account DNS=shop.example")["state"] == "unused", "it was not freed")
    retry = renewed.ask(key=key).label
    assert retry == "200"
