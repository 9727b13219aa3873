"""With the settings of examples/proxies, an operator's own proxy sends no payment twice."""
import socket
from pathlib import Path

import pytest

from rig.application import pay
from rig.mesh import Mesh
from rig.shell import inside, require, spawn, together, until
from test_declined import NGINX

EXAMPLES = Path(__file__).parents[2] / "examples/proxies"
# Each has its file, what surrounds the example there, and its command.
PROXIES = {
    "nginx": ("nginx.conf", NGINX, "nginx -p . -e stderr -c nginx.conf"),
    "caddy": ("Caddyfile", "{\n\tadmin off\n}\n%s", "env HOME={here} caddy run --config Caddyfile --adapter caddyfile"),
    "varnish": ("varnish.vcl", "%s", "varnishd -F -j none -T none -n {here}/varnish -a :8080 -f {here}/varnish.vcl -s malloc,16m"
                " -p thread_pool_min=10 -p cli_timeout=300"),
}


@pytest.mark.parametrize("proxy", PROXIES)
def test_a_payment_whose_server_charges_and_hangs_up_runs_once_behind_a_proxy(proxy):
    def listens():
        with inside("app-a"), socket.socket() as probe:
            return probe.connect_ex((host, 8080)) == 0

    def charge_and_hang_up(request):
        if not request.key:
            return pay(request)
        request.read_body()
        request.hang_up()
    mesh, (file, frame, command) = Mesh(own_applications=True), PROXIES[proxy]
    host = mesh.address["app-a"]
    mesh.start_application(port=8081)
    mesh.handle_with(charge_and_hang_up)
    Path(file).write_text(frame % (EXAMPLES / file).read_text().replace("127.0.0.1", host))
    spawn("proxy", command.format(here=Path.cwd()), "app-a")
    require(until(listens, 300), "the proxy did not start")
    mesh.up()
    for key, method, body in [("capture", "POST", b""), ("refund", "PUT", b"amount=5"), ("cancel", "DELETE", b"")]:
        together(lambda _: mesh.ask("/pay?delay=0.3", timeout=60), range(3))  # which would leave idle connections
        assert until(lambda: mesh.ask(key=key, method=method, body=body, timeout=60) and mesh.runs(key), 60) == 1
