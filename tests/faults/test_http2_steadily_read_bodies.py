"""A payment waits behind a body that its application reads steadily."""
from rig.http2 import node, node_mesh

# It reads 80 kB a second.
SERVER = """
require('http2').createServer((request, answer) => request.on('end', () => answer.end()).on('data', part => {
  request.pause();
  setTimeout(() => request.resume(), part.length / 80);
})).listen(process.argv[2]);
"""

BEHIND = """
const session = require('http2').connect(process.argv[2]), open = path => session.request({':method': 'POST', ':path': path}).resume();
open('/batch').end(Buffer.alloc(+process.argv[3]), () => session.ping(() => open('/pay').end('pay').on('response', head => {
  console.log(`${head['seawall-status'] ?? head[':status']}`);
  process.exit();
})));
"""


def test_a_payment_is_not_refused_behind_a_body_that_moves():
    node_mesh(SERVER)
    behind_short, behind_long = node(BEHIND, 250_000), node(BEHIND, 300_000)
    assert behind_long == "200"
    assert behind_short == "200"
