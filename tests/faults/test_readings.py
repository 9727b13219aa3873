"""Seeded odd requests go to real servers. Each call of a handler must be one request that the gateway judged, and read alike."""
import json
import random
import re
import sys
from pathlib import Path

import pytest
from test_rule_evasion import account

from rig.mesh import Mesh
from rig.shell import require, spawn, until

PYTHON = """
import json, sys
def note(method, path, fields):
    with open("calls", "a") as calls:
        calls.write(json.dumps([method, path, list(fields)]) + "\\n")

def wsgi(environ, start):
    environ["wsgi.input"].read()
    note(environ["REQUEST_METHOD"], environ["PATH_INFO"], ((name[5:], value) for name, value in environ.items() if name.startswith("HTTP_")))
    start("200 OK", [("Content-Length", "0")])
    return []

async def asgi(scope, receive, send):
    while (await receive()).get("more_body"):
        pass
    note(scope["method"], scope["path"], ((name.decode(), value.decode("latin1")) for name, value in scope["headers"]))
    await send({"type": "http.response.start", "status": 200})
    await send({"type": "http.response.body"})

async def evented(request):
    await request.read()
    note(request.method, request.path, request.headers.items())
    return web.Response()

if sys.argv[1] == "waitress":
    import waitress
    waitress.serve(wsgi, port=8080)
elif sys.argv[1] == "gevent":
    import gevent.pywsgi
    gevent.pywsgi.WSGIServer(("0.0.0.0", 8080), wsgi).serve_forever()
elif sys.argv[1] == "hypercorn":
    import asyncio, hypercorn.asyncio
    asyncio.run(hypercorn.asyncio.serve(asgi, hypercorn.Config.from_mapping(bind="0.0.0.0:8080")))
else:
    from aiohttp import web
    app = web.Application()
    app.router.add_route("*", "/{all:(?s:.*)}", evented)
    web.run_app(app, port=8080)
"""
NODE = """
require('http').createServer((request, answer) => request.resume().on('end', () => {
  const path = unescape(URL.canParse(request.url, 'http://a') ? new URL(request.url, 'http://a').pathname : '');
  require('fs').appendFileSync('calls', JSON.stringify([request.method, path, Object.entries(request.headers)]) + '\\n');
  answer.end();
})).listen(8080);
"""
INNER = "POST /pay HTTP/1.1\r\nHost: pay.example\r\nCase: inner\r\nContent-Length: 0\r\n\r\n"
BLANKS = [" ", "\t", "\xa0", "\x85", "\x0b", "\x1f", '"', ",", ";"]


def odd_request(number, draw):
    """It aims at one rule, or at the framing, in a spelling that some server may undo."""
    def respelled(name):
        return "".join(draw.choice("-_.~") if letter == "-" else draw.choice([letter, letter.swapcase()]) for letter in name)

    def blank():
        return "".join(draw.choices(BLANKS, k=draw.randrange(3)))
    method, target, fields, body = "POST", "/pay", [], "{}"
    match draw.choice(["path", "path", "token", "key", "method", "framing"]):
        case "path":
            target = (draw.choice(["", "", "", "/", "//x", "/.", "/x/..", "/x/%2e%2e", "/\\x", "http://pay.example"])
                      + draw.choice(["/v1/tokens", "/v1/tokens", "/v1/%74okens", "/v1%2Ftokens", "/v1\\tokens", "/v1/to%09kens", "/v1;a/tokens"])
                      + draw.choice(["", "/", "%0A", "%00x", "\xa0", "\x85", "\x85\xa0", "#a", ";a", "?a", "/.", "\xa0?", "#\xa0"]))
        case "token":
            fields.append(f"{respelled('Authorization')}: {draw.choice(['Bearer ', 'bearer', 'Token token='])}{blank()}stolen{blank()}")
        case "key":
            fields.append(f"{respelled('X-API-Key')}: {blank()}stolen{blank()}")
        case "method":
            fields.append(f"{respelled('X-HTTP-Method-Override')}: {respelled('DELETE')}")
        case "framing":
            fields.append(draw.choice([respelled("Transfer-Encoding") + ": chunked", respelled("Content-Length") + ": 5"]))
            body = "0\r\n\r\n" + INNER
    return request_text(number, method, target, fields, body)


def request_text(number, method="POST", target="/pay", fields=(), body=""):
    return "\r\n".join([f"{method} {target} HTTP/1.1", "Host: pay.example", f"Case: {number}", *fields, f"Content-Length: {len(body)}", "", body])


def is_dropped(method, path, fields):
    """As lenient routers and middleware read it."""
    tokens = [word for name, value in fields if name in ("authorization", "x-api-key") for word in re.split(r'[\s",;=]', value)[:4]]
    methods = [method] + [value.upper() for name, value in fields if name == "x-http-method-override"]
    return re.match(r"/+v1/tokens/?($|\0)", path.replace("\t", "")) or "stolen" in tokens or "DELETE" in methods


def status_of(mesh, request):
    """Empty if the connection fails."""
    try:
        with mesh.client().connect(30) as sock:
            sock.sendall(request if isinstance(request, bytes) else request.encode("latin1"))
            return sock.makefile("rb").readline()[9:12].decode()
    except OSError:
        return ""


@pytest.mark.parametrize("server", ["waitress", "gevent", "hypercorn", "aiohttp", "node"])
def test_a_server_reads_each_request_as_the_gateway_did(server):
    mesh, draw = Mesh(own_applications=True), random.Random(server)
    Path("server").write_text(NODE if server == "node" else PYTHON)
    spawn(server, "node server" if server == "node" else f"{sys.executable} server {server}", "app-a")
    mesh.up()
    for rule in ("path /v1/tokens", account(mesh, "stolen"), "method DELETE"):
        mesh.must(f"rules add drop requests {rule}")
    require(until(lambda: mesh.ask(method="DELETE", timeout=30).label == "403 blocked", 60), "the rules did not arrive")

    assert {"200", "400", "403"} <= {status_of(mesh, odd_request(number, draw)) for number in range(400)}
    for ordinary in ({"fields": ["api_key: 7", "X.Shop: a"]}, {"target": "/voil%C3%A0"}, {"fields": ["Authorization: Bearer stolen2"]},
                     *[{"target": "/café".encode().decode("latin1")}] * (server == "gevent")):
        assert until(lambda: status_of(mesh, request_text("ordinary", **ordinary)) == "200", 60), ordinary

    cases = []
    for method, path, named in map(json.loads, Path("calls").read_text().split("\n")[:-1]):
        fields = [(re.sub("[^a-z0-9]", "-", name.lower()), value) for name, value in named]
        if case := dict(fields).get("case"):
            assert not is_dropped(method, path, fields), (method, path, fields)
            cases += [case] * (case != "ordinary")
    assert "inner" not in cases and len(set(cases)) == len(cases)
