"""Requests within the limit on streams are no flood of frames."""
from pathlib import Path

from rig.mesh import Mesh, Service
from rig.network import SERVICE
from rig.shell import sh
from servers import Server


def test_a_batch_of_payments_on_many_new_connections_is_no_flood():
    mesh = Mesh(services=[Service(port=443, tls="tls")], own_applications=True,
                extra="[gateway.service.payments]\nhttp2 = true\napplication_http2 = true\n")
    Server("node-http2")
    mesh.up()
    Path("payment").write_text("amount=500")
    report = sh(f"timeout 120 h2load -n 10000 -c 100 -m 100 -d payment 'https://{SERVICE}/pay?delay=0.3' | grep ^requests", "client")
    assert " 0 errored" in report
