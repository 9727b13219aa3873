"""A gateway that is offered more than it can do."""
import contextlib
import ssl

from rig.client import tls_context
from rig.mesh import Mesh, Service
from rig.network import SERVICE
from rig.shell import require, sh, until


def client_hello():
    outgoing = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        tls_context().wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname="pay.example").do_handshake()
    return outgoing.read()


def is_greeted(sock):
    """False if it was refused. A wait in vain raises."""
    try:
        return sock is not None and sock.recv(1) != b""
    except ConnectionError:
        return False


def test_a_crowd_of_handshakes_is_refused_in_part_while_open_connections_are_served():
    # With this key a handshake takes some 20 times as long as a client needs to ask for one.
    sh("openssl req -x509 -newkey rsa:4096 -nodes -subj /CN=tls "
       f"-addext subjectAltName=IP:{SERVICE},DNS:pay.example -keyout tls.key -out tls.pem")
    mesh = Mesh(services=[Service(port=443, tls="tls")], extra="[gateway]\nworkers = 1\n").up()
    regular, hello, crowd = mesh.client(), client_hello(), []
    require(regular.ask().status == 200, "the first payment failed")
    for _ in range(2000):
        crowd.append(mesh.client())
        crowd[-1].tls = None
        with contextlib.suppress(ConnectionError):
            crowd[-1].connect(60).sendall(hello)
    answer = regular.ask(timeout=60)
    greeted = sum(is_greeted(client.sock) for client in crowd)
    assert 0 < greeted < 1500
    assert answer.status == 200
    assert until(lambda: all(mesh.ask().status == 200 for _ in range(20)), 60)
