"""The rig's switches have their effect. Otherwise a marked test would only run twice in the same way."""
import pytest

from rig.mesh import Mesh
from rig.shell import require, until


@pytest.mark.several_shards
@pytest.mark.parametrize("settings, shards", [("", 2), ("workers = 1", 1), ("workers = 1\nmax_connections = 200", 1)],
                         ids=["defaults", "one_worker", "small"])
def test_a_gateway_has_as_many_shards_as_the_test_asks_for(settings, shards):
    mesh = Mesh(extra=settings and f"[gateway]\n{settings}\n").up()
    assert len(mesh.workers("a1")) == max(shards, Mesh.shards)


@pytest.mark.both_tcps
@pytest.mark.parametrize("delay", [0, 0.001], ids=["wire", "line"])
def test_a_client_gets_the_tcp_that_the_test_asks_for(delay):
    mesh = Mesh().up()
    if delay:
        mesh.router.spoil_line(delay)
    clients = [mesh.client() for _ in range(5)]

    def kernel_has_them():
        require(all(client.ask().status == 200 for client in clients), "a request failed")
        return mesh.metrics("a1")["gateway_kernel_sockets"] == len(clients)
    assert until(kernel_has_them, 20 if Mesh.tcp == "kernel" else 2) == (Mesh.tcp == "kernel")
