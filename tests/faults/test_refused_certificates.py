"""A certificate that a reload has refused is still on disk when its gateway next starts."""
import pytest

from rig.mesh import Mesh, Service
from rig.shell import require, sh, until


@pytest.mark.parametrize("name", ["pay.example", "other.example"])
def test_waiting_succeeds_only_if_the_certificate_is_for_the_service(name):
    mesh = Mesh(services=[Service(port=443, tls="tls", lines='hosts = ["pay.example"]')]).up()
    sh("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30 -subj /CN=renewed "
       f"-addext subjectAltName=DNS:{name} -keyout tls.key -out tls.pem")
    require((mesh.on("a1", "reload").code == 0) == (name == "pay.example"), "the reload misjudged the certificate")
    mesh.kill("a1")
    mesh.start("a1")
    code, text = mesh.ctl("status --wait 20")
    is_served = until(lambda: mesh.ask(key="pay").status == 200, 5, 0.5)
    assert is_served or code != 0
