"""Real clients that do not heed the gateway's wish for no HPACK table."""
from pathlib import Path

from rig.client import Client, tally
from rig.mesh import Mesh, Service
from rig.network import SERVICE
from rig.shell import paced, require, sh, spawn, until

HAPROXY = f"""
global
    maxconn 100
    nbthread 1
listen out
    mode http
    timeout connect 5s
    timeout client 20s
    timeout server 20s
    http-reuse always
    bind 127.0.0.1:8000
    server seawall {SERVICE}:443 ssl ca-file tls.pem alpn h2
"""


def start():
    return Mesh(services=[Service(port=443, tls="tls")], extra="[gateway.service.payments]\nhttp2 = true\nexpect_continue = true\n").up()


def test_a_merchants_haproxy_can_send_payments_that_overlap():
    """Like .NET, it uses no table and never says so."""
    start()
    Path("haproxy.cfg").write_text(HAPROXY)
    spawn("haproxy", "haproxy -f haproxy.cfg", "client")

    def ask(*words):
        return Client("127.0.0.1", port=8000, address="127.0.0.1").ask_once(*words)
    require(until(lambda: ask().status != 0, 10), "HAProxy did not start")
    assert tally(paced(10, 4, lambda n: ask("/pay?delay=1", f"pay-{n}"))) == {"200": 40}


def test_a_go_client_keeps_its_connection_through_rests_and_a_restart():
    """Go 1.19 goes on using its table."""
    sh(f"GOCACHE=$PWD/go-cache GO111MODULE=off go build -o pay {Path(__file__).with_name('http2_clients')}/pay.go")
    mesh, said = start(), Path("go.log")
    payer = spawn("go", f"env SSL_CERT_FILE=tls.pem ./pay https://{SERVICE}/pay", "client")
    require(until(lambda: len(said.read_text().splitlines()) >= 5, 20), said.read_text())
    mesh.must("restart a1")
    Path("go-on").touch()
    payer.wait(30)
    assert said.read_text().splitlines() == ["HTTP/2.0 200 false"] + ["HTTP/2.0 200 true"] * 9
    assert [mesh.runs(f"go-{n}") for n in range(10)] == [1] * 10
