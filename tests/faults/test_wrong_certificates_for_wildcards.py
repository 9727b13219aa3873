"""The certificate of another domain is installed by mistake."""
from rig.certificates import certificate
from rig.mesh import Mesh, Service
from rig.network import SERVICE
from rig.shell import require, run, sh, until


def test_a_certificate_for_another_domain_is_refused_and_reported():
    mesh = Mesh(services=[Service(port=443, tls="pay.shop.example", lines='hosts = ["*.shop.example"]')])
    mesh.init()
    mesh.router.start()
    mesh.start(*mesh.nodes())
    sh(f"cat pay.shop.example.pem {certificate('other.test')} > trusted.pem")
    pay = f"curl -sSf -m 2 --noproxy '*' --cacert trusted.pem --resolve pay.shop.example:443:{SERVICE} -d 1 https://pay.shop.example/pay"
    require(until(lambda: run(pay, "client").code == 0, 40, 0.3), "no payment went through")
    mesh.services[0].tls = "other.test"
    mesh.try_init()
    assert "is not for any name under *.shop.example" in str(mesh.try_reload("a1"))
    assert run(pay, "client").code == 0
    mesh.kill("a1")
    mesh.start("a1")
    assert until(lambda: "is for none of its hosts" in mesh.ctl("status").text, 30)
