"""Some servers add a request's trailers to its headers, so a trailer must get nothing past a rule."""
from test_readings import status_of
from test_rule_evasion import enforce

from rig.mesh import Mesh
from rig.shell import require, until


def test_a_trailer_holds_no_credential_and_is_judged_by_rules():
    mesh = Mesh(extra='[gateway.service.payments]\ncredential_headers = "X-Secret"\n').up()
    enforce(mesh, "drop requests header X-Shop bad", "allow requests header X-Shop good", "drop requests path /closed")
    require(until(lambda: mesh.ask("/closed", timeout=30).status == 403, 60), "the rules did not arrive")

    def gets(status, trailer, path=b"/pay", size=2):
        request = (b"POST %s HTTP/1.1\r\nHost: pay.example\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n%s\r\n\r\n"
                   % (path, size, b"." * size, trailer))
        return until(lambda: (got := status_of(mesh, request)) != "503" and got, 60) == str(status)
    assert gets(200, b"Signature: 1")
    assert gets(400, b"Authorization: Bearer stolen") and gets(400, b"x_secret: stolen", size=400_000)
    assert gets(403, b"X-Shop: bad") and gets(403, b"X-Shop: good", b"/closed")
