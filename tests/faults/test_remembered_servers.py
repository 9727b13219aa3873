"""No restart, crash or change in DNS makes a gateway forget a server: its address, or the requests that lie unread there."""
import os
import signal
import socket
import time

import pytest
from servers import Server
from test_cap import fullest_second
from test_lagging_clients import is_ponged, open_websocket, serve_websocket

from rig.client import Pool, tally
from rig.mesh import Mesh, Service
from rig.names import NameServer, add_server, name_applications
from rig.shell import paced, require, sh, together, until

OTHER = "10.0.0.200"


def restart(mesh, how):
    if how == "hand_over":
        return mesh.must("restart a1")
    mesh.kill("a1")
    if how == "reboot":
        sh("rm -r /run/a1")
    mesh.start("a1")


def saying(text):
    return lambda request: (request.read_body(), request.answer(body=text.encode()))


@pytest.mark.parametrize("how", ["hand_over", "reboot"])
def test_a_gateway_that_restarts_without_dns_serves_on_and_hides_a_former_server(how):
    mesh = Mesh()
    names = name_applications(mesh)["a1"]
    add_server(mesh, OTHER).handle = saying(f"cannot reach {mesh.address['app-a']}")
    mesh.up()
    names.zone["a.internal"] = [OTHER]
    require(until(lambda: mesh.ask().body == b"cannot reach 000.0.0.0", 20), "the name was not followed")
    names.failing = {socket.AF_INET, socket.AF_INET6}
    require(until(lambda: names.failures, 20), "the name was not looked up again")
    restart(mesh, how)
    answer = until(lambda: (answer := mesh.ask(timeout=2)).status == 200 and answer, 20)
    assert answer and answer.body == b"cannot reach 000.0.0.0"


def test_a_restart_keeps_websockets_to_named_servers_even_to_one_that_has_left():
    mesh = Mesh()
    names = name_applications(mesh)["a1"]
    add_server(mesh, OTHER).handle = serve_websocket
    mesh.up().handle_with(serve_websocket)
    websockets = [open_websocket(mesh) for _ in range(3)]
    names.zone["a.internal"] = [OTHER]
    require(until(lambda: f"is at {OTHER}" in mesh.log("a1"), 20), "the name was not followed")
    websockets += [open_websocket(mesh) for _ in range(3)]
    mesh.must("restart a1")
    assert all(map(is_ponged, websockets))


def test_a_server_is_hidden_by_an_origin_that_cannot_resolve_its_name():
    mesh = Mesh({"a": ["a1"], "b": ["b1"]})
    name_applications(mesh)
    client = mesh.up().client_of("a1")
    mesh.handle_with(saying(f"charged by {mesh.address['app-b']}"))
    assert client.ask(method="GET").body == b"charged by 000.0.0.0"


def test_a_new_gateway_serves_only_once_it_has_looked_up_other_origins_names():
    """Origin b is down, and cannot tell."""
    mesh = Mesh({"a": ["a1"], "b": ["b1"]})
    far = mesh.address["app-b"]
    names, _ = (NameServer(gateway, {"b.internal": [far]}) for gateway in mesh.gateways())
    sh("echo 'options timeout:30' >> resolv.conf")
    mesh.edit = lambda text: text.replace(f"{far}:", "b.internal:")
    mesh.up().handle_with(saying(f"charged by {far}"))
    mesh.kill("a1", "b1")
    sh("rm -rf /run/a1 state-a1/servers state-a1/known-addresses")
    names.delay = 15
    mesh.start("a1")
    answer = require(until(lambda: (answer := mesh.ask(timeout=1)).status == 200 and answer, 60), "a1 never served")
    assert answer.body == b"charged by 000.0.0.0"


@pytest.mark.parametrize("zone", [{}, {"a.internal": ["198.51.100.40"]}], ids=["deleted", "public"])
def test_a_server_gets_no_payments_once_its_name_has_no_usable_address(zone):
    mesh = Mesh({"a": ["a1"], "b": ["b1"]})
    names = name_applications(mesh)["a1"]
    client = mesh.up().client_of("a1")
    names.zone = zone
    assert until(lambda: client.ask() and mesh.local("a1")["proxy"]["applications"] == 0, 25, 0.5)
    assert tally(client.ask(key=f"pay-{n}") for n in range(20)) == {"200": 20}
    assert {receipt.origin for receipt in mesh.receipts if receipt.key} == {"b"}


def test_a_failed_query_for_one_family_takes_no_server_away():
    """The server's host has both families, and it listens on IPv4."""
    mesh = Mesh()
    names = name_applications(mesh)["a1"]
    sh("ip address add fd00::1/64 dev back nodad", "a1")
    sh("ip address add fd00::2/64 dev back nodad", "app-a")
    names.zone["a.internal"].append("fd00::2")
    mesh.up()
    names.failing, pool = {socket.AF_INET}, Pool()
    assert tally(paced(10, 8, lambda _: pool.ask())) == {"200": 80}
    require(names.failures, "the name was not looked up again")


def with_a_frozen_server(delay=0):
    """Gives the mesh, its name server, and the server, which has 70 requests unread. A spare one is not in DNS yet."""
    mesh = Mesh(cap=100, own_applications=True, services=[Service(servers=(8080, 8081))], extra="[gateway]\napplication_timeout_s = 2\n")
    host = mesh.address["app-a"]
    names = NameServer("a1", {"pay.internal": [host]}, delay)
    mesh.edit = lambda text: text.replace(f"{host}:8080", "pay.internal:8080").replace(f"{host}:8081", "spare.internal:8081")
    server, _ = Server("node"), Server("threads", 8081)
    mesh.up()
    clients = [mesh.client() for _ in range(70)]
    paced(35, 2, lambda n: clients[n].ask())
    server.freeze()
    together(lambda client: client.ask(timeout=5), clients)
    require(mesh.local("a1")["cap"]["unread"] > 40, "the server has no backlog")
    return mesh, names, server


def thaw_under_load(mesh, server):
    """Gives the most requests that the servers read in one second."""
    require(until(lambda: mesh.ask(timeout=1).status == 200, 30), "the spare server got no requests")
    pools = [Pool() for _ in range(100)]
    together(lambda action: action(), [lambda: (time.sleep(7), server.thaw()), lambda: paced(90, 9, lambda n: pools[n % 100].ask(timeout=3))])
    return fullest_second()


@pytest.mark.parametrize("how", ["hand_over", "crash"])
def test_the_cap_holds_when_a_gateway_restarts_with_slow_dns_after_a_frozen_server_has_left(how):
    mesh, names, server = with_a_frozen_server(delay=0.6)
    names.zone = {"pay.internal": [mesh.address["c-1"]], "spare.internal": [mesh.address["app-a"]]}
    require(until(lambda: f"is at {mesh.address['c-1']}" in mesh.log("a1"), 20), "the name was not followed")
    restart(mesh, how)
    assert thaw_under_load(mesh, server) <= 100


def test_the_cap_holds_when_a_frozen_server_leaves_dns_after_a_shards_death():
    mesh, names, server = with_a_frozen_server()
    for pid in mesh.workers("a1"):
        os.kill(pid, signal.SIGKILL)
    names.zone = {"pay.internal": [mesh.address["c-1"]], "spare.internal": [mesh.address["app-a"]]}
    assert thaw_under_load(mesh, server) <= 100
    assert until(lambda: mesh.local("a1")["cap"]["unread"] == 0, 20)
