"""Nodes take up a passthrough service's new name in turn, while one origin's server is down."""
import contextlib
import time

import pytest

from rig.mesh import Mesh, Service
from rig.shell import paced, require, spawn, until

GREETER = "require('net').createServer(link => link.on('error', () => {}).end('hello')).listen(7001)"


def is_greeted(mesh):
    with contextlib.suppress(OSError), mesh.client(service=1).connect(5) as link:
        return link.recv(5) == b"hello"
    return False


@pytest.mark.parametrize("name", ["link", "wire"])
def test_new_links_avoid_an_origin_without_a_server_during_a_rename(name):
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}, services=[Service(), Service("link", 7000, (7001,), lines='protocol = "tcp"')], own_applications=True)
    for origin in mesh.origins:
        mesh.start_application(origin)
    spawn("greeter", f'node -e "{GREETER}"', "app-a")
    mesh.init()
    mesh.router.start()
    mesh.start(*mesh.nodes())
    require(until(lambda: is_greeted(mesh), 90), "the service did not open")
    mesh.client_of("b1")
    require(until(lambda: all(is_greeted(mesh) for _ in range(40)), 20), "links still go to the origin without a server")
    mesh.services[1].name = name
    mesh.init()
    mesh.reload("c-1", "a1", "b1")
    time.sleep(3)
    greeted = sum(paced(10, 4, lambda n: is_greeted(mesh)))
    mesh.reload("s1")
    assert until(lambda: all(is_greeted(mesh) for _ in range(40)), 20)
    assert greeted == 40
