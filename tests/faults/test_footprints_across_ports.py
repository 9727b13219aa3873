"""A merchant uses a sandbox and a live service, on two ports of one host name, with a certificate for each."""
import pytest

from rig.certificates import certificate
from rig.mesh import Mesh, Service
from rig.shell import require, sh


@pytest.mark.parametrize("name_in_sandbox", ["shop", "shop-test"])
def test_a_key_that_was_used_in_a_sandbox_runs_at_the_live_service(name_in_sandbox):
    mesh = Mesh(services=[Service("plain"),
                          Service("sandbox", 8443, (8081,), "tls", lines=f'client_ca = "{certificate("test-ca")}"'),
                          Service("live", 443, (8082,), "tls", lines=f'client_ca = "{certificate("live-ca")}"')]).up()
    certificate("shop", "live-ca")
    sh(f"cp shop.key test.key; openssl req -x509 -key test.key -subj /CN={name_in_sandbox} -CA test-ca.pem -CAkey test-ca.key "
       "-addext basicConstraints=CA:FALSE -out test.pem")
    require(mesh.client(identity="test", service=1).ask(key="order-1001").label == "200", "the sandbox failed")
    live = mesh.client(identity="shop", service=2).ask(key="order-1001").label
    ports = [receipt.port for receipt in mesh.receipts if receipt.key == "order-1001"]
    assert (live, ports) == ("200", [8081, 8082])
