"""NTLM and Negotiate log a connection in, and not a request."""
import pytest

from rig.mesh import Mesh
from rig.shell import until


@pytest.mark.parametrize("scheme", ["NTLM", "Negotiate"])
def test_a_connection_that_carried_a_login_serves_no_further_request(scheme):
    mesh, inherited, reused = Mesh().up(), [], []

    def handle(request):
        """The rig makes one `request` for each connection."""
        request.read_body()
        inherited.extend([request.path] * getattr(request, "is_logged_in", False))
        reused.extend([request.path] * hasattr(request, "is_logged_in"))
        request.is_logged_in = request.headers.get("Authorization", "").startswith(scheme)
        request.answer()
    mesh.handle_with(handle)
    client = mesh.client()

    def get(path, **headers):
        return until(lambda: client.ask(path, method="GET", body=b"", headers=headers, timeout=30).status == 200, 60)
    assert until(lambda: get("/pooled") and "/pooled" in reused, 60)
    for _ in range(10):
        assert get("/login", Authorization=f"{scheme} treasurer") and get("/statement")
    assert not inherited
