"""A `limit` rule passes no more than its number in each period."""
import time
from pathlib import Path

import pytest

from rig.mesh import Mesh
from rig.shell import now, require, spawn, until

# With its first bytes, it sends away the next connection after the file `refuse` was made. The others end after one response.
REFUSING_SERVER = """
const server = require('http2').createServer((request, answer) => request.resume().on('end', () => {
  request.stream.session.close();
  answer.end();
}));
const fs = require('fs');
require('net').createServer(gateway => {
  if (!fs.existsSync('refuse')) return server.emit('connection', gateway);
  fs.unlinkSync('refuse');
  gateway.on('error', () => {}).resume().write(Buffer.from([0, 0, 0, 4, 0, 0, 0, 0, 0, 0, 0, 8, 7, ...Array(13).fill(0)]));
}).listen(8080);
"""


def start(period, origins=None):
    mesh = Mesh(origins).up()
    return limit_refunds(mesh, period, lambda: mesh.client_of("a1"))


def limit_refunds(mesh, period, new_client):
    mesh.must(f"rules add limit 10 requests path /refund per account every {period}")
    mesh.must("rules add drop requests path /marker")
    require(until(lambda: new_client().ask_once("/marker").status == 403, 20), "the rules did not reach the gateway")
    time.sleep(1)  # for its other shards and its counters
    return mesh


def refund(client):
    time.sleep(0.1)
    return client.ask("/refund", headers={"Authorization": "Bearer one"}).status == 200


def test_a_daily_limit_outlasts_the_restart_of_one_gateway():
    def spend():
        client = mesh.client_of("a1")
        return sum(refund(client) for _ in range(15))
    mesh = start("1d", {"a": ["a1"], "b": ["b1"], "c": ["c1"]})
    require(spend() == 10, "the limit does not work")
    mesh.must("restart a1")
    mesh.await_service()
    assert spend() == 0


@pytest.mark.parametrize("is_alone", [True, False], ids=["restart_of_the_only_gateway", "crash"])
def test_a_daily_limit_keeps_what_is_left_of_it(is_alone):
    mesh = start("1d", None if is_alone else {"a": ["a1"], "b": ["b1"], "c": ["c1"]})
    client = mesh.client_of("a1")
    require(all(refund(client) for _ in range(6)), "the limit does not work")
    time.sleep(1)
    if is_alone:
        mesh.must("restart a1")
    else:
        mesh.kill("a1")
        mesh.start("a1")
    mesh.await_service()
    client = mesh.client_of("a1")
    assert sum(refund(client) for _ in range(15)) == 4


def test_a_limit_passes_no_more_than_its_number_in_one_period():
    client, passed = start("10s").client(), 0
    end = now() + 9
    while now() < end:
        passed += refund(client) and now() < end
    assert passed <= 10


def test_a_limit_rule_does_not_feed_the_alert_for_full_origins():
    def counted(outcome=""):
        return sum(value for name, value in mesh.metrics("a1").items() if name.startswith("service_requests_total") and outcome in name)
    mesh = start("1d")
    client = mesh.client()
    total, before = counted(), counted('outcome="refused"')  # the series of SeawallOriginsRefusing
    require(sum(refund(client) for _ in range(15)) == 10, "the limit does not work")
    require(until(lambda: counted() >= total + 15, 20), "the requests were not counted")
    refused = counted('outcome="refused"') - before
    assert refused == 0


def test_a_request_that_is_sent_again_counts_once():
    mesh = Mesh(extra="[gateway.service.payments]\napplication_http2 = true\n", own_applications=True)
    Path("server.js").write_text(REFUSING_SERVER)
    spawn("server", "node server.js", "app-a")
    client = limit_refunds(mesh.up(), "1d", mesh.client).client()
    labels = []
    for _ in range(11):
        Path("refuse").touch()
        labels.append(client.ask("/refund", body=b"a refund", headers={"Authorization": "Bearer one"}, timeout=60).label)
    require(until(lambda: mesh.metrics("a1")["proxy_refused_streams_total"] >= 5, 10), "nothing was sent again")
    assert labels == ["200"] * 10 + ["429 rate_limited"]
