"""Requests on one HTTP/2 connection take detours to a distant origin, in an idle mesh."""
import collections

import pytest

from rig.http2 import node, node_mesh
from rig.network import spread
from rig.shell import sh

SERVER = """require('http2').createServer((request, answer) => request.resume().on('end', () => {
    answer.setHeader('gateway', request.socket.remoteAddress.split('.').pop());
    answer.end();
    if (request.url == '/exit') setTimeout(() => process.exit(), 100); })).listen(process.argv[2]);"""

# It connects to the given gateway, stops that gateway's application, and sends ten GETs and a payment at once.
CLIENT = """let session;
const ask = head => new Promise(done => session.request(head).on('response', done).resume().end());
(async () => {
    do session = require('http2').connect(process.argv[2], {servername: 'pay.example'});
    while ((await ask({})).gateway != process.argv[3]);
    await ask({':path': '/exit'});
    await new Promise(done => setTimeout(done, 4000));
    const heads = [...Array(10).fill({}), {':method': 'POST', 'idempotency-key': 'pay'}];
    for (const head of await Promise.all(heads.map(ask))) console.log(`${head[':status']} ${head['seawall-status'] || ''}`.trim());
    process.exit(); })();"""


@pytest.mark.parametrize("round_trip", [0.08, 0.3])
def test_distance_is_not_taken_for_a_full_cap(round_trip):
    mesh = node_mesh(SERVER, origins={"a": ["a1"], "b": ["b1"]})
    sh("ip link add near netns b1 type veth peer name near netns app-b")
    for host, peer in (("b1", "app-b"), ("app-b", "b1")):
        sh(f"ip link set near up; ip route add {mesh.address[peer]} dev near src {mesh.address[host]}", host)
    spread(["b1"], 2 * round_trip)  # only what b1 sends is delayed
    labels = collections.Counter(node(CLIENT, mesh.address["a1"].rpartition(".")[2], seconds=30).splitlines())
    assert labels == {"200": 11}
