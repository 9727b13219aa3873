"""Requests time out at a slow server that has said that it read them."""
from pathlib import Path

import pytest

from rig.client import tally
from rig.mesh import Mesh
from rig.open_bug import excused_if
from rig.shell import paced, require, spawn

HTTP2_SERVER = """require('http2').createServer((request, answer) => request.resume().on('end', () =>
  request.url == '/slow' ? require('fs').appendFileSync('running', 'x') : answer.end())).listen(8080)"""


def test_max_in_flight_holds_when_confirmed_requests_time_out():
    mesh = Mesh(extra="[gateway]\napplication_timeout_s = 3\n[gateway.service.payments]\nmax_in_flight = 8\nexpect_continue = true\n").up()
    labels = tally(paced(5, 15, lambda n: mesh.ask("/pay?delay=30", key=f"pay-{n}")))
    require("504 application_timeout" in labels, labels)
    assert max(receipt.in_flight for receipt in mesh.receipts if receipt.key) <= 8, labels


def test_a_confirmed_request_gives_its_place_back_when_its_handler_ends():
    mesh = Mesh(extra="[gateway]\napplication_timeout_s = 2\n[gateway.service.payments]\nmax_in_flight = 8\nexpect_continue = true\n").up()
    assert tally(paced(1, 12, lambda n: mesh.ask("/pay?delay=4", key=f"pay-{n}"))) == {"504 application_timeout": 12}


@pytest.mark.open_bug("a server of HTTP/2 does not say when the handler of a reset stream ends")
def test_max_in_flight_holds_when_streams_time_out():
    mesh = Mesh(own_applications=True,
                extra="[gateway]\napplication_timeout_s = 2\n[gateway.service.payments]\nmax_in_flight = 8\napplication_http2 = true\n")
    Path("server.js").write_text(HTTP2_SERVER)
    spawn("server", "node server.js", "app-a")
    mesh.up()
    labels = tally(paced(5, 6, lambda n: mesh.ask("/slow", key=f"pay-{n}")))
    running = len(Path("running").read_text())
    with excused_if(running <= labels.get("504 application_timeout", 0)):
        assert running <= 8, labels
