"""A change in what an application's name resolves to must not expose it, or undo its hiding or its trial."""
import socket
import threading
from pathlib import Path

import pytest

from rig.application import Application, Request
from rig.client import request_bytes
from rig.mesh import Mesh
from rig.shell import inside, require, sh, until

OTHER = "10.0.0.200"


def point_name_at(*addresses):
    Path("hosts").write_text("".join(f"{address} shop.internal\n" for address in addresses))


def mesh_with_a_name(**settings):
    """Gives the mesh, the name's address, and a second server at OTHER."""
    mesh = Mesh(**settings)
    first = mesh.address["app-a"]
    point_name_at(first)
    sh("echo 'hosts: files' > nsswitch.conf; for file in hosts nsswitch.conf; do mount --bind $file /etc/$file; done")
    sh(f"ip address add {OTHER}/24 dev back", "app-a")
    mesh.edit = lambda text: text.replace(f"{first}:", "shop.internal:")
    return mesh.up(), first, Application("app-a", OTHER, 8080, "other", mesh.receipts)


@pytest.mark.several_shards
def test_an_address_that_a_name_has_lost_stays_hidden():
    mesh, first, other = mesh_with_a_name()
    moved, both = threading.Event(), f"data: from {first} and {OTHER}\n\n".encode()

    def tell(request):
        if request.path != "/events":
            return request.answer()
        request.answer(body=None, headers={"Content-Type": "text/event-stream"})
        request.chunk(b"data: first\n\n")
        moved.wait()
        request.chunk(both)
    mesh.handle_with(tell)
    other.handle = lambda request: request.answer(body=both)
    stream = mesh.client().connect()
    stream.sendall(request_bytes("/events", body=b"", method="GET"))
    require(until(lambda: b"first" in stream.recv(4096), 5, 0), "the stream did not begin")
    point_name_at(OTHER)
    answer = require(until(lambda: b"data:" in (body := mesh.ask(method="GET").body) and body, 20), "the name was not followed")
    moved.set()
    assert b"from 000.0.0.0 and 0000.0.0.0\n" in answer
    assert b"from 0.0.0.0 and 0.0.0.0\n" in stream.recv(4096)


def test_a_names_new_address_gets_its_own_trial_and_the_old_one_keeps_its_pass():
    mesh, first, other = mesh_with_a_name(extra="[gateway]\nworkers = 1\n")
    other.RequestHandlerClass = type("Careless", (Request,), {"checks_lengths": False, "skips_bodies": False})
    client = mesh.client()

    def results():
        return sorted(name.split('result="')[1].split('"')[0] for name in mesh.metrics("a1") if "application_reusable" in name)

    def post_until(expected):
        return until(lambda: [client.ask() for _ in range(5)] and results() == expected, 30)
    require(post_until(["passed"]), "the first server did not pass")
    point_name_at(first, OTHER)
    require(until(lambda: client.ask(method="GET") and any(one.origin == "other" for one in mesh.receipts), 20), "the name was not followed")
    assert results() == ["passed"]
    assert post_until(["ignores_length", "passed"])


def test_a_names_public_address_gets_requests_only_while_it_is_listed():
    mesh, _, other = mesh_with_a_name()
    public, by_name = "192.0.2.40", mesh.edit
    sh(f"ip address add {public}/32 dev back", "app-a")
    sh(f"ip route add {public} dev back", "a1")
    Application("app-a", public, 8080, "public", mesh.receipts).handle = lambda request: request.answer(body=b"public")
    other.handle = lambda request: request.answer(body=f"beside {public}".encode())

    def body():
        return mesh.ask(method="GET", timeout=3).body
    point_name_at(public, OTHER)
    require(until(lambda: body().startswith(b"beside"), 20), "the name was not followed")
    assert {body() for _ in range(20)} == {b"beside 0000.0.0.0"}
    waiver = f'public_applications = ["{public}"]'
    assert waiver in mesh.log("a1") and waiver in mesh.on("a1", "check").text

    point_name_at(public)
    mesh.edit = lambda text: by_name(text).replace("cap_rps", f"{waiver}\ncap_rps")
    mesh.init()
    mesh.reload("a1")
    assert until(lambda: body() == b"public", 20)
    mesh.edit = by_name
    mesh.init()
    mesh.reload("a1")
    assert until(lambda: body() != b"public", 10)


def test_a_name_server_that_hangs_holds_up_no_other_part_of_a_reload():
    mesh = Mesh()
    sh("echo 'hosts: dns' > nsswitch.conf; printf 'nameserver 127.0.0.1\\noptions timeout:30\\n' > resolv.conf")
    sh("for file in resolv.conf nsswitch.conf; do mount --bind $file /etc/$file; done")
    with inside("a1"):
        name_server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    name_server.bind(("127.0.0.1", 53))
    mesh.up().handle_with(lambda request: request.answer(body=f"at {OTHER}".encode()))
    require(mesh.ask(method="GET").body == f"at {OTHER}".encode(), "the address is hidden already")
    mesh.edit = lambda text: text.replace(f"{mesh.address['app-a']}:", "shop.internal:")
    mesh.extra = f'[gateway]\nhidden_addresses = ["{OTHER}"]\n'
    mesh.init()
    mesh.reload("a1")
    assert until(lambda: mesh.ask(method="GET").body == b"at 0000.0.0.0", 5)
