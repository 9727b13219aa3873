"""Applications that take the gateway's `Expect: 100-continue` badly, or leave it unanswered."""
import time
from pathlib import Path

import pytest

from rig.application import pay
from rig.client import tally
from rig.mesh import Mesh
from rig.shell import paced, require, spawn

BRIEF_TIMEOUT = "[gateway]\napplication_timeout_s = 1\n"
WAITRESS = """
import waitress
def pay(request, answer):
    answer("200 OK", [])
    return [b"paid"]
waitress.serve(pay, port=8080, ident="%s")
"""
FETCH = """
const http = require('http');
http.createServer((request, answer) => answer.end('paid')).listen(8081);
http.createServer((request, answer) => fetch('http://127.0.0.1:8081/', {headers: request.headers})
  .then(() => answer.end('paid'), () => answer.writeHead(500).end())).listen(8080);
"""


def start_before(program, source):
    mesh = Mesh(own_applications=True, extra=BRIEF_TIMEOUT + "workers = 1\n")
    Path("server").write_text(source)
    spawn("server", f"{program} server", "app-a")
    return mesh.up()


def test_waitress_answers_requests_without_a_body():
    client = start_before("/usr/bin/python3", WAITRESS % "waitress").client()
    answers = [client.ask(method=method, body=body) for method, body in [("GET", b""), ("POST", b"1"), ("POST", b""), ("DELETE", b"")] * 2]
    assert tally(answers) == {"200": 8}


def test_waitress_under_another_name_loses_at_most_one_request_of_a_worker():
    client = start_before("/usr/bin/python3", WAITRESS % "shop").client()
    assert tally(client.ask(method="GET") for _ in range(8)).get("200", 0) >= 7


@pytest.mark.open_bug("fetch() refuses the field, and its 500 looks like any other")
def test_an_application_that_passes_its_fields_to_fetch_works():
    assert start_before("node", FETCH).ask().status == 200


@pytest.mark.open_bug("a first 417 cannot be told from a refusal of the field")
def test_a_first_payment_that_a_silent_application_rejects_with_417_runs_once():
    mesh = Mesh()
    mesh.application().says_continue = False
    require(mesh.up().ask("/pay?status=417", "pay").status == 417, "it was not rejected")
    assert mesh.runs("pay") == 1


@pytest.mark.open_bug("without a 100, a stuck handler cannot be told from a frozen process")
def test_stuck_handlers_of_a_silent_application_do_not_shut_its_origin():
    mesh = Mesh(cap=20, extra=BRIEF_TIMEOUT)
    mesh.application().says_continue = False
    mesh.handle_with(lambda request: time.sleep(999) if request.path == "/stuck" else pay(request))
    mesh.up()
    paced(5, 5, lambda _: mesh.ask("/stuck"))
    time.sleep(5)
    assert mesh.ask().status == 200
