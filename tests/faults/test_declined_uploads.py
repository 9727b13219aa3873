"""An HTTP/2 application reads all of an upload and declines it, while one packet behind the body is lost."""
import time
from pathlib import Path

import pytest

from rig.mesh import Mesh
from rig.network import drop, stop_dropping
from rig.shell import require, sh, spawn

NODE = """
require('http2').createServer((request, answer) => {
  let size = 0;
  request.on('data', part => size += part.length).on('end', () => {
    const key = request.headers['idempotency-key'];
    if (key) require('fs').appendFileSync('ran', size + '\\n');
    answer.writeHead(key ? 402 : 200).end('declined');
  });
}).listen(8080);
"""
START = 300_000
END = 1448 - 9 - 1  # with its frame's header and the byte that the gateway held back, it fills a packet
PING_PACKET = 52 + 17


@pytest.mark.parametrize("loses_ping", [True, False])
def test_an_upload_that_was_read_whole_and_declined_runs_once(loses_ping):
    mesh = Mesh(own_applications=True, extra="[gateway.service.payments]\napplication_http2 = true\n")
    sh("ip link set back gso_max_segs 1", "a1")  # packets as on a wire
    Path("server.js").write_text(NODE)
    spawn("node", "node server.js", "app-a")
    mesh.up()

    def parts():
        yield bytes(START)
        time.sleep(0.3)
        drop("app-a", f"tcp dport {8080 if loses_ping else 9} ip length {PING_PACKET}")
        yield bytes(END)
    first = mesh.ask(key="batch", body=parts(), headers={"Content-Length": START + END})
    stop_dropping("app-a")
    require((first.label, Path("ran").read_text()) == ("402", f"{START + END}\n"), first.label)
    retry = mesh.ask(key="batch", body=bytes(START + END))
    runs = len(Path("ran").read_text().split())
    assert (retry.label, runs) == ("402 replay", 1)
