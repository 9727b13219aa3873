"""What stops a write of rules, at the moments when the controller knows least."""
import ssl

from test_rules_beyond_gateways import split

from rig.client import Client
from rig.mesh import Mesh
from rig.shell import require, until

ADMIN = '[[user]]\nname = "admin"\nrole = "writer"\n'


def test_a_wide_block_needs_force_while_no_gateway_has_reported_to_a_restarted_controller():
    mesh = Mesh().up()
    mesh.kill("c-1")
    split(mesh, ["c-1"], ["a1"])
    mesh.start("c-1")
    require(until(lambda: mesh.ctl("rules list").code == 0, 60), "no controller leads")
    assert until(lambda: "yet to report" in mesh.ctl("rules add --dry-run drop 11.0.0.0/8").text, 30)
    mesh.must("rules add --no-wait drop 11.0.0.1")
    mesh.must("rules add --no-wait --force drop 11.0.0.0/8")


def test_a_removed_writer_cannot_finish_a_call():
    mesh = Mesh(extra=ADMIN + ADMIN.replace("admin", "leaver")).up()
    tls = ssl.create_default_context(cafile="profiles/leaver/ca.pem")
    tls.load_cert_chain("profiles/leaver/node.pem", "profiles/leaver/node.key")
    tls.check_hostname = False
    leaver = Client(address=mesh.address["c-1"], port=7443, tls=tls, host=None)
    require(leaver.ask("/v1/rules", method="GET", timeout=60).status == 200, "the user has no access")
    change = b"drop 11.0.0.1"
    leaver.sock.settimeout(60)
    leaver.sock.sendall(b"POST /v1/rules/changes HTTP/1.1\r\nHost: c-1\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n" % len(change))
    require(b" 100 " in leaver.sock.recv(999), "its head was not admitted")
    mesh.extra = ADMIN
    mesh.init()
    mesh.reload()
    leaver.sock.sendall(change)
    assert b" 403 " in leaver.sock.recv(999)
    assert "11.0.0.1" not in mesh.must("rules list")
