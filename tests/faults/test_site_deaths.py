"""A site has died, and its clients' routes have yet to move. They can hear, and cannot be heard."""
import time

from rig.client import request_bytes, tally
from rig.mesh import Mesh
from rig.network import cut, link
from rig.shell import require, together, until


def behind_one_of_two_sites(**settings):
    mesh = Mesh(sites={"s1": [link(1)], "s2": [link(2)]}, **settings).up()
    mesh.router.force_route(1)
    return mesh


def test_all_of_an_answer_that_died_with_the_site_comes_by_another():
    mesh = behind_one_of_two_sites()
    sock, has_died = mesh.client().connect(20), []
    with mesh.handling_with(lambda request: until(lambda: has_died, 20, 0.01) and request.answer(200, b"x" * 9000 + b"end")):
        sock.sendall(request_bytes(key="pay"))
        require(until(lambda: mesh.runs("pay"), 10, 0.01), "the request did not arrive")
        cut("s1")
        has_died.append(True)
        read = b""
        while not read.endswith(b"end"):
            read += sock.recv(65536)


def test_a_crowded_gateway_closes_other_connections_than_those_that_it_cannot_hear():
    mesh = behind_one_of_two_sites(extra="[gateway]\nmax_connections = 200\n")
    pools = mesh.client().source, mesh.client().source
    used, unused = [mesh.client(pools[0]) for _ in range(110)], [mesh.client() for _ in range(10)]
    require(tally(client.ask() for client in used) == {"200": 110}, "a request failed")
    for client in unused:
        client.connect()
    time.sleep(1)
    cut("s1")
    time.sleep(3)
    mesh.router.force_route(2)
    crowd = [mesh.client(pools[1]) for _ in range(90)]
    for client in crowd:
        client.ask(timeout=3)
        time.sleep(0.02)
    require(until(lambda: any(not client.sock or client.was_closed() for client in crowd + used), 10), "nobody gave way")
    time.sleep(6)
    assert not any(client.was_closed() for client in used + unused)
    assert tally(together(lambda client: client.ask(), used + unused)) == {"200": 120}
