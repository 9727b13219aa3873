"""Connections to an HTTP/2 application stay open after a success. That must cost later requests nothing."""
import time
from pathlib import Path

from rig.client import request_bytes, tally
from rig.http2 import node_mesh, ran
from rig.shell import require, together, until

ONE_SHARD = "[gateway]\nworkers = 1\n"
BATCHES = """
require('http2').createServer().on('stream', (stream, head) => {
  const note = words => head[':path'] == '/batch' && require('fs').appendFileSync('ran', words + '\\n');
  let size = 0;
  note('began');
  stream.on('error', () => note('failed')).on('data', part => size += part.length).on('end', () => {
    note('paid ' + size);
    if (!stream.closed) stream.respond({}, {endStream: true});
  });
}).listen(process.argv[2]);
"""


def test_a_batch_that_is_broken_off_behind_a_success_never_looks_whole():
    mesh, body = node_mesh(BATCHES, lines=ONE_SHARD), bytes(1_000_000)
    client = mesh.client()
    require(client.ask().status == 200, "the payment failed")
    time.sleep(0.05)  # the gateway reuses no connection at once
    client.sock.sendall(request_bytes("/batch", "batch", body)[:600_000])
    require(until(ran, 10), "the batch did not begin")
    client.close()
    assert until(lambda: ran()[1:], 10) == ["failed"]
    assert until(lambda: mesh.ask("/batch", "batch", body).label == "409 key_outcome_lost", 60)
    assert ran()[2:] == []


# It reads a body only once the file `go` exists.
ACCEPTS_EARLY = """
const fs = require('fs');
require('http2').createServer().on('stream', (stream, head) => {
  let size = 0;
  stream.on('error', () => {}).pause().respond({':status': 202}, {endStream: true});
  if (head[':path'] != '/batch') return stream.resume();
  const look = setInterval(() => {
    if (!fs.existsSync('go')) return;
    clearInterval(look);
    stream.on('data', part => size += part.length).on('end', () => fs.appendFileSync('ran', size + '\\n')).resume();
  }, 50);
}).listen(process.argv[2]);
"""


def test_a_body_that_was_accepted_outlives_a_stop_of_its_gateway():
    mesh = node_mesh(ACCEPTS_EARLY, lines="[gateway]\napplication_timeout_s = 600\n")
    require(mesh.ask("/batch", "batch", bytes(60_000), timeout=60).status == 202, "it was not accepted")
    gateway = mesh.processes["a1"]
    gateway.terminate()
    assert not until(lambda: gateway.poll() is not None, 8), "the gateway did not wait"
    Path("go").touch()
    assert until(ran, 60) == ["60000"]
    mesh.servers["a"][0].kill()
    assert until(lambda: gateway.poll() is not None, 120)


FEW_CONNECTIONS = """
const server = require('http2').createServer((request, answer) => request.resume().on('end', () => setTimeout(() => answer.end(), 300)));
server.maxConnections = 100;
server.listen(process.argv[2]);
"""


def test_bursts_do_not_use_up_a_servers_connections():
    mesh, answers = node_mesh(FEW_CONNECTIONS, lines=ONE_SHARD), []
    clients = [mesh.client() for _ in range(40)]
    for _ in range(5):
        answers += together(lambda client: client.ask(), clients)
        time.sleep(1.5)
    assert tally(answers) == {"200": 200}


# From 3 s on it reads nothing, as if its close took 0.3 s to arrive.
SILENT_CLOSE = """
const server = require('http2').createServer((request, answer) => {
  const session = request.stream.session, end = () => session.raw.destroy();
  if (Date.now() - session.used >= 3000) return end();
  clearTimeout(session.timer);
  Object.assign(session, {used: Date.now(), timer: setTimeout(end, 3300)});
  request.resume().on('end', () => setTimeout(() => answer.end('paid'), 50));
});
let newest;
server.prependListener('connection', socket => newest = socket).on('session', session => session.raw = newest).listen(process.argv[2]);
"""


def test_a_burst_does_not_cross_an_idle_close_without_goaway():
    mesh, answers = node_mesh(SILENT_CLOSE, lines=ONE_SHARD), []
    clients = [mesh.client() for _ in range(30)]
    for _ in range(4):
        answers += together(lambda client: client.ask(), clients)
        time.sleep(3)
    assert tally(answers) == {"200": 120}
