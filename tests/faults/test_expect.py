"""Applications that take `Expect: 100-continue` badly, or leave it unanswered."""
import time
from pathlib import Path

import pytest

from rig.application import pay
from rig.client import tally
from rig.mesh import Mesh
from rig.open_bug import excused_if
from rig.shell import paced, require, spawn

BRIEF_TIMEOUT = "[gateway]\napplication_timeout_s = 1\n"
EXPECT = "[gateway.service.payments]\nexpect_continue = true\n"
WAITRESS = """
import waitress
def pay(request, answer):
    answer("200 OK", [])
    return [b"paid"]
waitress.serve(pay, port=8080, ident="%s")
"""
FETCH = """
const http = require('http');
const withoutLength = ({'content-length': length, ...others}) => others;
http.createServer((request, answer) => answer.end('paid')).listen(8081);
http.createServer((request, answer) => fetch('http://127.0.0.1:8081/', {headers: withoutLength(request.headers)})
  .then(() => answer.end('paid'), () => answer.writeHead(500).end())).listen(8080);
"""
GEVENT = """
from gevent import pywsgi
def shop(request, answer):
    answer("200 OK", [])
    return [request["REQUEST_METHOD"].encode()]
pywsgi.WSGIServer(("", 8080), shop).serve_forever()
"""
ONE_ROUTE_FETCHES = FETCH.replace("=> fetch(", "=> request.url != '/refund' ? answer.end('paid') : fetch(")
TWO_WRITES = """
require('http').createServer((request, answer) => {
  answer.write('one ');
  setTimeout(() => answer.end('two'), 5);
}).listen(8081);
"""
HAPROXY = """
listen shop
    mode http
    bind :8080
    server node 127.0.0.1:8081
"""


def start_before(program, source, extra=""):
    mesh = Mesh(own_applications=True, extra=BRIEF_TIMEOUT + "workers = 1\n" + extra)
    Path("server").write_text(source)
    spawn("server", f"{program} server", "app-a")
    return mesh.up()


def test_waitress_answers_requests_without_a_body():
    client = start_before("/usr/bin/python3", WAITRESS % "waitress").client()
    answers = [client.ask(method=method, body=body) for method, body in [("GET", b""), ("POST", b"1"), ("POST", b""), ("DELETE", b"")] * 2]
    assert tally(answers) == {"200": 8}


def test_waitress_under_another_name_answers_every_request():
    client = start_before("/usr/bin/python3", WAITRESS % "shop").client()
    assert tally(client.ask(method="GET") for _ in range(8)) == {"200": 8}


def test_a_body_that_gevent_ignores_is_not_taken_for_a_request():
    mesh = start_before("/usr/bin/python3", GEVENT)
    time.sleep(0.3)  # after which connections are reused
    assert {mesh.ask(body=b"GET /inner HTTP/1.1\r\n\r\n").body for _ in range(10)} == {b"POST"}
    assert "/inner" not in mesh.log("server")


def test_answers_in_two_parts_pass_haproxy_whole():
    mesh = Mesh(own_applications=True)
    Path("server.js").write_text(TWO_WRITES)
    Path("haproxy.conf").write_text(HAPROXY)
    spawn("node", "node server.js", "app-a")
    spawn("haproxy", "haproxy -f haproxy.conf", "app-a")
    assert {answer.body for answer in mesh.up().pay([f"pay-{n}" for n in range(400)], timeout=5)} == {b"one two"}


def test_an_application_that_passes_its_fields_to_fetch_works():
    assert start_before("node", FETCH).ask().status == 200


def test_a_server_that_bears_the_field_on_every_route_so_far_may_fail_on_the_next():
    """So no trial can turn the setting on."""
    client = start_before("node", ONE_ROUTE_FETCHES, EXPECT).client()
    assert tally(client.ask() for _ in range(20)) == {"200": 20}
    assert client.ask("/refund").status == 500


@pytest.mark.parametrize("extra", ["", EXPECT], ids=["default", "expect"])
def test_a_first_payment_that_a_silent_application_rejects_with_417_runs_once(extra):
    mesh = Mesh(extra=extra)
    mesh.application().says_continue = False
    require(mesh.up().ask("/pay?status=417", "pay").status == 417, "it was not rejected")
    assert mesh.runs("pay") == 1


def with_stuck_handlers():
    mesh = Mesh(cap=20, extra=BRIEF_TIMEOUT)
    mesh.application().says_continue = False
    mesh.handle_with(lambda request: time.sleep(999) if request.path == "/stuck" else pay(request))
    mesh.up()
    paced(5, 5, lambda _: mesh.ask("/stuck"))
    time.sleep(5)
    return mesh


def test_stuck_handlers_of_a_silent_application_do_not_shut_its_origin():
    assert with_stuck_handlers().ask().status == 200


@pytest.mark.open_bug("without a 100, a stuck handler cannot be told from a frozen process")
def test_stuck_handlers_of_a_silent_application_leave_all_of_the_cap():
    mesh = with_stuck_handlers()
    answers = tally(paced(16, 5, lambda _: mesh.ask()))
    # The stuck route leaves a quarter of the cap, which is 25 in 5 s.
    with excused_if(answers.get("200", 0) >= 20 and set(answers) <= {"200", "503 over_cap", "503 gateway_busy", "refused"}):
        assert answers == {"200": 80}
