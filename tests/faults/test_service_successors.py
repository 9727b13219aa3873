"""A service that takes over another's name or clients also takes over its keys, connections and detours."""
import pytest

from rig.client import tally
from rig.mesh import Mesh, Service
from rig.shell import require, until


def rename(mesh):
    mesh.services[0].name, mesh.extra = "api", '[gateway.service.api]\nformer_name = "payments"\n'
    mesh.init()
    mesh.reload("c-1")


@pytest.mark.parametrize("line", ["", 'key_headers = ["Order-Id", "Request-Key"]'], ids=["left_out", "reordered"])
def test_a_name_that_leaves_the_default_service_keeps_its_key_headers(line):
    mesh = Mesh(extra='[gateway.service.payments]\nkey_headers = ["Request-Key", "Order-Id"]\n').up()
    headers = {"Host": "shop.example", "Request-Key": "pay", "Order-Id": "7", "X-API-Key": "merchant"}
    require(mesh.ask(headers=headers).label == "200", "the payment failed")
    mesh.services.append(Service("shop", lines='hosts = ["shop.example"]'))
    mesh.extra += f"[gateway.service.shop]\n{line}\n"
    if mesh.try_init().code == 0:
        mesh.reload()
        mesh.await_service()
    retry = mesh.ask(headers=headers).label
    assert retry == "200 replay"


def test_a_restart_that_renames_a_service_keeps_its_connections():
    mesh = Mesh().up()
    client = mesh.client_of("a1")
    rename(mesh)
    mesh.reload("s1")
    mesh.install("a1")
    mesh.must("restart a1")
    mesh.await_service()
    answer = client.ask()
    assert answer.label == "200"


@pytest.mark.parametrize("first", ["a1", "b1"])
def test_payments_take_detours_while_gateways_reload_a_rename_in_turn(first):
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}).up()
    clients = [mesh.client_of("a1") for _ in range(5)]
    mesh.application("a").stop()
    rename(mesh)
    mesh.reload(first)
    require(until(lambda: mesh.local("a1")["proxy"]["healthy_applications"] == 0, 20), "it stayed healthy")
    labels = tally(client.ask(key=f"pay-{n}") for n, client in enumerate(clients))
    assert labels == {"200": 5}
