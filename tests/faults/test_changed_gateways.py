"""The cap holds when an origin's gateways change while a frozen server has a backlog."""
import time

from servers import Server
from test_cap import fullest_second

from rig.client import Pool
from rig.mesh import Mesh, Service
from rig.shell import paced, require, together, until

CAP = 100


def freeze_and_edit(mesh, server, gateway, backlog, edit, frozen_s):
    """Clients ask for 90% of the caps. edit() runs once that gateway has such a backlog, and the server thaws so long after."""
    def operate():
        time.sleep(2)
        server.freeze()
        require(until(lambda: mesh.local(gateway)["cap"]["unread"] > backlog, 10), "the server has no backlog")
        time.sleep(1)
        edit()
        time.sleep(frozen_s)
        server.thaw()
    pools = [Pool() for _ in range(300)]
    rate = 0.9 * CAP * len(mesh.origins)
    together(lambda action: action(), [operate, lambda: paced(rate, frozen_s + 9, lambda n: pools[n % 300].ask(timeout=3))])


def has_whole_cap(mesh):
    return until(lambda: sum(mesh.local(gateway)["cap"]["home_rps"] for gateway in mesh.origins["a"]) == CAP
                 and mesh.local("a1")["cap"]["unread"] == 0, 30)


def test_the_cap_holds_when_a_gateway_is_added():
    def add():
        mesh.services = [Service(servers=(8080, 8081))]
        mesh.origins["a"].append("a2")
        mesh.init()
        mesh.reload("c-1", "a1", "s1")
        mesh.start("a2")
    mesh = Mesh(cap=CAP, own_applications=True)
    server, _ = Server("node"), Server("threads", 8081)
    freeze_and_edit(mesh.up(), server, "a1", 60, add, 12)
    assert fullest_second() <= CAP
    assert has_whole_cap(mesh)


def test_the_cap_holds_when_a_dead_gateway_is_deleted():
    def delete():
        mesh.kill("a2")
        mesh.origins["a"].remove("a2")
        mesh.init()
        mesh.reload()
    mesh = Mesh({"a": ["a1", "a2"]}, cap=CAP, own_applications=True)
    server = Server("node")
    freeze_and_edit(mesh.up(), server, "a2", 25, delete, 22)
    assert fullest_second() <= CAP
    assert has_whole_cap(mesh)


def test_the_cap_holds_when_the_only_gateway_is_replaced():
    def replace():
        mesh.kill("a1")
        mesh.origins["a"] = ["a2"]
        mesh.services = [Service(servers=(8080, 8081))]
        mesh.init()
        mesh.reload("c-1", "s1")
        mesh.start("a2")
    mesh = Mesh(cap=CAP, own_applications=True)
    server, _ = Server("node"), Server("threads", 8081)
    freeze_and_edit(mesh.up(), server, "a1", 60, replace, 25)
    assert fullest_second() <= CAP
    assert until(lambda: mesh.local("a2")["cap"]["unread"] == 0, 60)


def test_the_cap_holds_when_a_gateway_moves_to_another_origin():
    def move():
        mesh.services = [Service(servers=(8080, 8081))]
        mesh.origins["b"].append(mesh.origins["a"].pop())
        mesh.init()
        mesh.reload()
    mesh = Mesh({"a": ["a1", "a2"], "b": ["b1"]}, cap=CAP, own_applications=True)
    server, _ = Server("node"), Server("threads", 8081)
    for port in (8080, 8081):
        mesh.start_application("b", port)
    freeze_and_edit(mesh.up(), server, "a2", 20, move, 15)
    assert fullest_second() <= CAP
    assert has_whole_cap(mesh)
