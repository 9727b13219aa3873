"""A standby takes over the address of an HTTP/2 server whose host has died."""
import time
from pathlib import Path

import pytest

from rig.client import tally
from rig.mesh import Mesh
from rig.network import add_host, cut
from rig.shell import require, sh, spawn, together

NODE = """
require('http2').createServer((request, answer) => request.resume().on('end', () => {
  const key = request.headers['idempotency-key'];
  if (key) require('fs').appendFileSync('ran', key + '\\n');
  setTimeout(() => answer.writeHead(key ? 202 : 200).end('accepted'), request.url == '/slow' ? 500 : 0);
})).listen(8080);
"""
BURST = 40


@pytest.mark.parametrize("burst", [BURST, 6])
def test_payments_run_some_seconds_after_a_standby_has_taken_their_servers_address(burst):
    mesh = Mesh(own_applications=True, extra="[gateway]\nworkers = 1\n[gateway.service.payments]\napplication_http2 = true\n")
    add_host("standby", "10.0.0.99")
    Path("server.js").write_text(NODE)
    for host in ("app-a", "standby"):
        spawn(host, "node server.js", host)
    mesh.up()
    require(tally(together(lambda n: mesh.ask("/slow", f"before-{n}"), range(burst))) == {"202": burst}, "the burst failed")

    cut("app-a")
    sh(f"ip address add {mesh.address['app-a']}/32 dev back", "standby")
    sh("ip neighbour flush all", "a1")  # in place of a gratuitous ARP
    time.sleep(20)
    mesh.await_ready()

    client = mesh.client()
    labels = {key: client.ask(key=key).label for key in (f"after-{n}" for n in range(50))}
    ran = [key for key in Path("ran").read_text().split() if key in labels]
    assert ran == [key for key, label in labels.items() if label == "202"]
    failed = [label for label in labels.values() if label != "202"]
    assert len(failed) == 0
