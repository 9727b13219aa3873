"""Work that grows with mesh.toml must not silence a gateway, or the sites would reset its clients."""
import json

from rig.client import tally
from rig.mesh import Mesh, Service
from rig.shell import require


def pay(clients, name):
    return tally(client.ask_past_refusals(key=f"{name}-{number}", timeout=30) for number, client in enumerate(clients))


def test_a_reload_keeps_connections_when_the_services_have_many_hosts():
    def hosts(service):
        return ["pay.example"] * (service == 0) + [f"m{n}.brand{service}.example" for n in range(300)]
    mesh = Mesh(services=[Service(f"s{n}", lines=f"hosts = {json.dumps(hosts(n))}") for n in range(64)]).up()
    clients = [mesh.client() for _ in range(20)]
    require(pay(clients, "before") == {"200": 20}, "the clients were not served")
    mesh.reload("a1")
    assert pay(clients, "after") == {"200": 20}
