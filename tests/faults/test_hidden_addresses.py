"""Which addresses are hidden, as hosts and the mesh change."""
import json
import time
from pathlib import Path

import pytest

from rig.application import Application
from rig.mesh import Mesh
from rig.shell import require, sh, until


def on_inner_network(mesh):
    """The application moves to 172.16.5.40. It stores its peer's address with each POST, and shows all on every request."""
    outer, peers = mesh.address["app-a"], set()
    mesh.edit = lambda text: text.replace(f"{outer}:", "172.16.5.40:")
    sh("ip address add 172.16.5.40/24 dev back", "app-a")

    def handle(request):
        request.read_body()
        if request.command == "POST":
            peers.add(request.client_address[0])
        request.answer(200, json.dumps(sorted(peers)).encode())
    Application("app-a", "172.16.5.40", 8080, "a", mesh.receipts).handle = handle
    return peers


def test_a_gateway_hides_the_inner_address_of_another_even_once_that_is_dead():
    mesh = Mesh({"a": ["a1", "a2"]}, own_applications=True)
    peers = on_inner_network(mesh)
    sh("ip address add 172.16.5.21/24 dev back", "a1")
    sh("ip address add 172.16.5.22/24 dev back", "a2")
    mesh.up()
    require(until(lambda: mesh.ask().status == 200 and len(peers) == 2, 30, 0.02), peers)
    assert {mesh.ask().body for _ in range(10)} == {b'["0.0.0.0", "0.0.0.0"]'}
    mesh.kill("a1", "a2")
    mesh.start("a1")
    answer = require(until(lambda: (got := mesh.ask(timeout=2)).status == 200 and got, 60), "a1 did not come back")
    assert answer.body == b'["0.0.0.0", "0.0.0.0"]'


def test_an_inner_address_that_comes_late_or_changes_is_hidden_at_once():
    mesh = Mesh(own_applications=True)
    peers = on_inner_network(mesh)
    mesh.init()
    mesh.router.start()
    mesh.start(*mesh.nodes())
    require(until(lambda: mesh.local("a1").get("uptime_s", 0) >= 2, 30), "a1 did not start")
    sh("ip address add 172.16.5.21/24 dev back", "a1")
    mesh.await_service()
    assert mesh.ask().body == b'["0.0.0.0"]'
    sh("ip address add 172.16.5.23/24 dev back; ip route replace 172.16.5.40/32 dev back src 172.16.5.23", "a1")
    # Connections to the application that rest for a second are not used again.
    answer = require(until(lambda: (got := mesh.ask()).status == 200 and len(peers) == 2 and got, 30, 1.2), peers)
    assert answer.body == b'["0.0.0.0", "0.0.0.0"]'


def test_a_lost_inner_link_does_not_make_the_outside_address_guessable():
    mesh = Mesh(own_applications=True)
    outer, page = mesh.address["app-a"], b"192.0.2.76 192.0.2.77 192.0.2.78"
    mesh.edit = lambda text: text.replace(f"{outer}:", "172.16.5.40:").replace(f'"{mesh.address["a1"]}"', '"192.0.2.77"')
    sh("ip address add 172.16.5.40/24 dev back", "app-a")
    sh("ip address add 172.16.5.21/24 dev back; ip address add 192.0.2.77/24 dev back; ip route add default via 192.0.2.1", "a1")
    for host in ("c-1", "s1"):
        sh("ip route add 192.0.2.0/24 dev back", host)
    Application("app-a", "172.16.5.40", 8080, "a", mesh.receipts).handle = lambda request: request.answer(200, page)
    require(mesh.up().ask(method="GET").body == page, "it was masked from the start")
    sh("ip address del 172.16.5.21/24 dev back; sleep 1.5; ip address add 172.16.5.21/24 dev back", "a1")
    time.sleep(1)
    answer = require(until(lambda: (got := mesh.ask(method="GET")).status == 200 and got, 30), "the service did not come back")
    assert answer.body == page


def test_a_gateway_hides_the_public_address_from_which_another_reaches_the_application():
    mesh = Mesh({"a": ["a1", "a2"]}, own_applications=True)
    outer = mesh.address["app-a"]
    mesh.edit = lambda text: text.replace(f"{outer}:", "192.0.2.40:").replace("cap_rps", 'public_applications = ["192.0.2.40"]\ncap_rps')
    for host, last in (("app-a", 40), ("a1", 21), ("a2", 22)):
        sh(f"ip address add 192.0.2.{last}/24 dev back", host)
    Application("app-a", "192.0.2.40", 8080, "a", mesh.receipts).handle = lambda request: request.answer(200, b"192.0.2.21 192.0.2.22")
    mesh.up()
    assert until(lambda: {mesh.ask(method="GET").body for _ in range(10)} == {b"0000.0.0.0 0000.0.0.0"}, 10)


def test_init_refuses_a_public_application_unless_that_address_is_waived():
    mesh = Mesh(own_applications=True)

    def init(host, waived=()):
        mesh.edit = lambda text: text.replace(f"{mesh.address['app-a']}:", f"{host}:").replace(
            "cap_rps", f"public_applications = {json.dumps(waived)}\ncap_rps" if waived else "cap_rps")
        return mesh.try_init()
    public = ["192.0.2.40", "172.32.0.1", "[2001:db8::40]", "[::ffff:192.0.2.40]"]
    for host in public:
        for code, said in (init(host), init(host, ["192.0.2.41"])):
            assert code != 0 and f'public_applications = ["{host.strip("[]")}"]' in said
    code, said = init("app example")
    assert code != 0 and "an address or a host name with a port" in said
    assert not Path("profiles").exists()
    for host in public:
        assert init(host, [host.strip("[]")])[0] == 0
    for host in ("127.0.0.1", "0.0.0.0", "100.64.0.1", "172.31.0.1", "[::1]", "[fd00::40]", "[::ffff:10.0.0.40]"):
        assert init(host)[0] == 0


def test_a_longer_address_in_a_string_of_c_is_left_alone():
    mesh = Mesh().up()
    hidden = mesh.address["app-a"].encode()
    body = b"\0C" + (b" " + hidden).rjust(ord("C"), b"x") + b"7 has paid\0"
    mesh.handle_with(lambda request: request.answer(200, body, {"Content-Type": "application/octet-stream"}))
    assert mesh.ask(method="GET").body == body


@pytest.mark.parametrize("place", ["loopback", "interface", "apart"])
def test_the_public_addresses_of_a_host_are_hidden_if_an_application_shares_it(place):
    mesh = Mesh(own_applications=True)
    outer = mesh.address["app-a"]
    host, address = {"loopback": ("a1", "127.0.0.1"), "interface": ("a1", mesh.address["a1"]), "apart": ("app-a", outer)}[place]
    mesh.edit = lambda text: text.replace(f"{outer}:", f"{address}:")
    sh("ip address add 192.0.2.77/32 dev back; ip address add 2001:db8:77::7/128 dev back", "a1")
    page = b"192.0.2.77 2001:db8:77::7 192.0.2.78"
    Application(host, address, 8080, "a", mesh.receipts).handle = lambda request: request.answer(200, page)
    assert mesh.up().ask(method="GET").body == (page if place == "apart" else b"0000.0.0.0 000000000000:: 192.0.2.78")
