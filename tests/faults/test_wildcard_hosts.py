"""A service takes every name of a domain, and its certificate names those that are in use."""
import pytest

from rig.mesh import Mesh, Service
from rig.network import SERVICE
from rig.shell import require, run, until


@pytest.mark.parametrize("host", ["pay.shop.example", "*.shop.example"], ids=["named", "wildcard"])
def test_waiting_succeeds_if_the_certificate_names_a_host_under_the_wildcard(host):
    mesh = Mesh(services=[Service(port=443, tls="pay.shop.example", lines=f'hosts = ["{host}"]')])
    mesh.init()
    mesh.router.start()
    mesh.start(*mesh.nodes())
    pay = (f"curl -sf -m 2 --noproxy '*' --cacert pay.shop.example.pem --resolve pay.shop.example:443:{SERVICE} "
           "-H 'Idempotency-Key: pay' -d 1 https://pay.shop.example/pay")
    require(until(lambda: run(pay, "client").code == 0, 40, 0.3), "no payment went through")
    code, text = mesh.ctl("status --wait 10")
    assert code == 0, text
