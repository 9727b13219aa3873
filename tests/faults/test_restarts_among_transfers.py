"""A restart spares large and long transfers that never pause."""
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from rig.application import pay
from rig.client import tally
from rig.http2 import node, node_mesh
from rig.mesh import Mesh
from rig.shell import require, until

threads = ThreadPoolExecutor(8)
SERVER = """
let turn = 0;
require('http2').createServer(async (request, answer) => {
  const pause = when => new Promise(done => setTimeout(done, request.url == when ? turn++ % 7 * 100 : 0));
  await pause('/before');
  request.resume().on('end', () => pause('/after').then(() => answer.end(Buffer.alloc(200000, 'a '))));
}).listen(process.argv[2]);
"""
BATCHES = """
const fs = require('fs'), session = require('http2').connect(process.argv[2], {maxSessionMemory: 200}).on('error', () => {});
const [streams, size] = process.argv.slice(3).map(Number), seen = new Set();
async function keepSending() {
  while (!fs.existsSync('stop') && !session.closed && !session.destroyed) {
    let label, read = 0;
    await new Promise(done => session.request({':method': 'POST', ':path': process.argv[5]}).on('error', error => label = error.code)
      .on('response', head => label = head[':status']).on('data', part => read += part.length).on('close', done).end(Buffer.alloc(size)));
    seen.add(`${label} ${read}`);
    fs.writeFileSync('sending', '');
  }
}
Promise.all([...Array(streams)].map(keepSending)).then(() => { console.log(JSON.stringify([...seen, session.closed])); process.exit(); });
"""


@pytest.mark.parametrize("streams, size, pause", [(40, 100_000, "after"), (80, 400_000, "before")])
def test_a_restart_keeps_an_http2_connection_that_is_full_of_large_requests(streams, size, pause):
    """The server pauses before or after it reads a body. Only long ones can wait unread side by side."""
    mesh = node_mesh(SERVER)
    batches = threads.submit(node, BATCHES, streams, size, f"/{pause}", seconds=120)
    require(until(Path("sending").exists, 20), "the client did not start")
    mesh.must("restart a1")
    Path("stop").touch()
    assert json.loads(batches.result()) == ["200 200000", False]


def export(request):
    if request.path != "/export":
        return pay(request)
    request.answer(200, b"", {"Content-Length": 16 * 20_000, "Content-Type": "text/csv"})
    for _ in range(16):
        request.wfile.write(b"x," * 10_000)
        time.sleep(0.5)


def test_a_restart_moves_clients_whose_exports_always_overlap():
    mesh, is_over, answers = Mesh({"a": ["a1", "a2"]}).up(), threading.Event(), []
    mesh.handle_with(export)

    def keep_exporting(client):
        while not is_over.is_set():
            answers.append(client.ask("/export", method="GET", timeout=40))
    exporters = []
    for client in [mesh.client_of("a1") for _ in range(8)]:
        exporters.append(threads.submit(keep_exporting, client))
        time.sleep(1)
    mesh.must("restart a1")
    is_over.set()
    for exporter in exporters:
        exporter.result()
    assert set(tally(answers)) == {"200"}
