"""Trailers pass between HTTP/2 peers, and are the same in both versions of HTTP."""
import pytest

from rig.http2 import mesh_by, node, node_mesh, ran
from rig.network import SERVICE
from rig.shell import require, until

SERVER = """
require('http2').createServer((request, answer) => request.resume().on('end', () => {
  require('fs').appendFileSync('ran', request.headers['idempotency-key'] + '\\n');
  if (['/length', '/slow'].includes(request.url)) answer.setHeader('content-length', 4);
  answer.setHeader('x-got', request.trailers['x-checksum'] ?? 'none');
  answer.addTrailers({'x-result': 'declined'});
  if (request.url != '/slow') return answer.end('done');
  answer.write('do');
  setTimeout(() => answer.end('ne'), 1500);
})).listen(process.argv[2]);
"""

# Prints the trailers that the server and the client saw.
CLIENT = """
const [origin, path, size, states] = process.argv.slice(2), session = require('http2').connect(origin), seen = ['failed', 'none'];
const stream = session.request({':method': 'POST', ':path': path, trailer: 'x-checksum', ...(states ? {'content-length': size} : {})},
                               {waitForTrailers: true});
stream.on('wantTrailers', () => stream.sendTrailers({'x-checksum': 'abc'})).on('response', head => seen[0] = head['x-got'])
  .on('trailers', trailers => seen[1] = trailers['x-result']).on('close', () => { console.log(...seen); session.close(); })
  .resume().end(Buffer.alloc(+size, 97));
"""

RETRY = """
const session = require('http2').connect(process.argv[2]);
const stream = session.request({':method': 'POST', ':path': '/pay', 'idempotency-key': 'pay', authorization: 'Bearer 1'}, {waitForTrailers: true});
stream.on('wantTrailers', () => stream.sendTrailers({'x-checksum': 'abc'})).on('close', () => session.close())
  .on('response', head => console.log(`${head[':status']} ${head['seawall-status'] ?? head['idempotent-replayed']}`)).resume().end('pay');
"""


@pytest.mark.parametrize("way", ["at_home", "by_detour"])
def test_messages_with_a_length_keep_their_trailers(way):
    mesh_by(way, SERVER)
    assert node(CLIENT, "/slow", 10) == "abc declined"
    download, upload = node(CLIENT, "/length", 10), node(CLIENT, "/pay", 2_000_000, "states")
    assert download == upload == "abc declined"


def test_a_payment_with_a_trailer_is_replayed_over_the_other_version():
    sock = node_mesh(SERVER).client().connect()
    sock.sendall(f"POST /pay HTTP/1.1\r\nHost: {SERVICE}\r\nIdempotency-Key: pay\r\nAuthorization: Bearer 1\r\n"
                 "Transfer-Encoding: chunked\r\n\r\n3\r\npay\r\n0\r\nX-Checksum: abc\r\n\r\n".encode())
    require(sock.recv(65536).startswith(b"HTTP/1.1 200"), "the payment failed")
    retry = until(lambda: (said := node(RETRY)) != "409 key_running" and said, 10)
    assert retry == "200 true"
    assert ran().count("pay") == 1
