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

# It connects to the given gateway, stops that gateway's application, and sends eleven requests at once, of which so many are payments.
CLIENT = """let session;
const ask = head => new Promise(done => session.request(head).on('response', done).resume().end());
(async () => {
    do session = require('http2').connect(process.argv[2], {servername: 'pay.example'});
    while ((await ask({})).gateway != process.argv[3]);
    await ask({':path': '/exit'});
    await new Promise(done => setTimeout(done, 4000));
    let labels;
    for (let tries = +process.argv[5]; tries > 0; tries--) {
        const heads = Array.from({length: 11}, (_, n) => n < 11 - process.argv[4] ? {} : {':method': 'POST', 'idempotency-key': `pay-${tries}-${n}`});
        labels = (await Promise.all(heads.map(ask))).map(head => `${head[':status']} ${head['seawall-status'] || ''}`.trim());
        if (!labels.includes('503 over_cap') || labels.includes('503 out_of_turn')) break;
        await new Promise(done => setTimeout(done, 2000));
    }
    console.log(labels.join('\\n'));
    process.exit(); })();"""


def labels_of_a_burst(round_trip, payments, tries=1):
    mesh = node_mesh(SERVER, origins={"a": ["a1"], "b": ["b1"]})
    sh("ip link add near netns b1 type veth peer name near netns app-b")
    for host, peer in (("b1", "app-b"), ("app-b", "b1")):
        sh(f"ip link set near up; ip route add {mesh.address[peer]} dev near src {mesh.address[host]}", host)
    spread(["b1"], 2 * round_trip)  # only what b1 sends is delayed
    return collections.Counter(node(CLIENT, mesh.address["a1"].rpartition(".")[2], payments, tries, seconds=120).splitlines())


@pytest.mark.parametrize("round_trip", [0.08, 0.3])
def test_distance_is_not_taken_for_a_full_cap(round_trip):
    assert labels_of_a_burst(round_trip, 1) == {"200": 11}


def test_nor_is_the_claim_of_a_distant_host():
    """A stall can get some refused for other reasons, and can make room short for one burst."""
    labels = labels_of_a_burst(0.3, 11, tries=3)
    assert labels["200"] > 0 and ("503 over_cap" not in labels or "503 out_of_turn" in labels)
