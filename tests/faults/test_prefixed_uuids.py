"""A key is a word and a random UUID, and its retry comes under a renamed certificate."""
import pytest
from test_whose_key import holder_of, with_client_certificates

from rig.shell import require


@pytest.mark.parametrize("form", ["refund%s", "%scapture"])
def test_a_key_that_holds_a_uuid_runs_once_under_a_renamed_certificate(form):
    mesh, key = with_client_certificates().up(), form % "1dff658a-c5d0-43ad-8ba1-403baa8c14d8"
    first, retry = (holder_of(mesh, f"/CN={name}", "").ask(key=key).label for name in ("shop", "shop-ltd"))
    require(first == "200", first)
    assert (retry, mesh.runs(key)) == ("409 key_in_use", 1)
