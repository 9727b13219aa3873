"""A restart hands over what a connection has besides its TCP and TLS."""
import time

from test_request_rules import enforce

from rig.client import request_bytes
from rig.mesh import Mesh, Service
from rig.network import drop, stop_dropping
from rig.shell import require


def test_a_rule_knows_a_connections_fingerprint_after_a_restart():
    mesh = Mesh(services=[Service(port=443, tls="tls")]).up()
    client = mesh.client()
    require(client.ask().status == 200, "the request failed")
    connection = client.sock
    mesh.must("restart a1")
    enforce(mesh, "add drop requests ja4 t13* path /closed")
    assert (client.ask().status, client.sock) == (200, connection)
    assert client.ask("/closed").status == 403


def test_nothing_runs_behind_a_refusal_that_was_on_its_way_during_a_restart():
    mesh = Mesh().up()
    client = mesh.client()
    require(client.ask(key="used").status == 200, "the payment failed")
    drop("router", f"ip daddr {client.source} ip length gt 100", "forward")  # acknowledgements pass
    client.sock.sendall(request_bytes("/other", "used"))
    time.sleep(0.5)
    mesh.must("restart a1")
    client.sock.sendall(request_bytes(key="behind"))
    time.sleep(3)
    stop_dropping("router")
    client.sock.settimeout(40)
    assert client.sock.recv(65536).split()[1] == b"422"
    assert mesh.runs("behind") == 0
    assert mesh.ask(key="behind").label == "200"
