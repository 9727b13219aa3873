"""Services that share an address and port, while reloads change who has which name."""
import pytest

from rig.certificates import certificate
from rig.client import request_bytes
from rig.mesh import Mesh, Service
from rig.shell import require, until
from test_open_connections import change, used

SHOP = {"Host": "shop.example"}


def shop(**settings):
    return Service("shop", servers=(8081,), lines='hosts = ["shop.example"]', **settings)


def ports_of(mesh, path):
    return [receipt.port for receipt in mesh.receipts if receipt.path == path]


def await_shop(mesh):
    require(until(lambda: mesh.ask(headers=SHOP).status == 200, 20), "the shop did not come up")


@pytest.mark.several_shards
def test_no_request_reaches_the_service_that_has_lost_its_name():
    mesh = Mesh().up()
    idle, sending = used(mesh.client()), mesh.client().connect()
    sending.sendall(request_bytes("/late", body=b"0", headers=SHOP | {"Expect": "100-continue"})[:-1])
    require(b" 100 " in sending.recv(4096), "the head was not read")
    change(mesh, Service(), shop())
    await_shop(mesh)
    sending.sendall(b"0")
    assert (sending.recv(4096)[:12], ports_of(mesh, "/late")) == (b"HTTP/1.1 421", [])
    assert [idle.ask("/next", headers=headers).status for headers in (SHOP, {})] == [200, 200]
    assert ports_of(mesh, "/next") == [8081, 8080]


def test_a_tls_connection_ends_when_its_name_moves_and_the_others_stay():
    certificate("shop.example")
    default = Service(port=443, tls="shop.example")
    mesh = Mesh(services=[default]).up()

    def shopper():
        client = mesh.client(tls=None)
        client.sock = mesh.client().tls.wrap_socket(client.connect(), server_hostname="shop.example")
        return client
    moved, payer = used(shopper()), used(mesh.client())
    change(mesh, default, shop(port=443, tls="shop.example"))
    assert until(moved.was_closed, 5)
    assert payer.ask().status == 200
    assert until(lambda: shopper().ask_once("/next", headers=SHOP).status == 200, 20)
    assert ports_of(mesh, "/next") == [8081]


def test_the_host_of_a_detour_refuses_a_name_that_it_knows_to_have_moved():
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}).up()
    client = require(until(lambda: (client := mesh.client()).ask().status == 200 and mesh.receipts[-1].origin == "a" and client, 20),
                     "no connection came to a1")
    mesh.services.append(shop())
    mesh.init()
    mesh.reload("b1")
    mesh.application("a").stop()
    require(until(lambda: mesh.local("a1")["proxy"]["healthy_applications"] == 0, 10), "a1 did not notice")
    require(client.ask().status == 200, "there was no detour")
    assert (client.ask("/moved", headers=SHOP).status, ports_of(mesh, "/moved")) == (503, [])
