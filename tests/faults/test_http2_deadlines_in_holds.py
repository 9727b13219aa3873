"""A client's deadlines pass while a restart holds its requests."""
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig.http2 import node, node_mesh
from rig.shell import require, until

SERVER = """
require('http2').createServer((request, answer) => request.resume().on('end', () =>
  setTimeout(() => answer.end(), request.url == '/slow' ? 8000 : 0))).listen(process.argv[2]);
"""
PAYER = """
const fs = require('fs'), http2 = require('http2'), end = words => { console.log(words); process.exit(); };
const session = http2.connect(process.argv[2]).on('goaway', code => end('GOAWAY ' + code));
setInterval(() => {
  if (fs.existsSync('stop')) end('kept');
  const stream = session.request({':method': 'POST', ':path': '/'}).on('error', () => {}).resume().end('amount=500');
  setTimeout(() => stream.close(http2.constants.NGHTTP2_CANCEL), 400);
}, 5);
session.on('connect', () => fs.writeFileSync('paying', ''));
"""


def test_a_client_whose_deadlines_pass_in_a_hold_is_not_taken_for_a_flooder():
    mesh, threads = node_mesh(SERVER), ThreadPoolExecutor()
    client, payer = mesh.client(), threads.submit(node, PAYER)
    require(client.ask().status == 200 and until(Path("paying").exists, 20), "the clients did not start")
    restart = threads.submit(mesh.must, "restart a1")
    require(until(lambda: "taking no new connections" in mesh.log("a1"), 30, 0.01), "the door stayed open")
    assert client.ask("/slow", "slow", timeout=30).label == "200"
    restart.result()
    time.sleep(1)
    Path("stop").touch()
    assert payer.result() == "kept"
