"""An application may accept an upload at once, and read it afterwards."""
import http.client
import threading
from pathlib import Path

from rig.application import pay
from rig.client import request_bytes
from rig.mesh import Mesh
from rig.network import SERVICE
from rig.shell import require, sh, spawn, until

SIZE = 3_000_000
SERVER = """
require('http').createServer((request, answer) => {
  if (!request.url.startsWith('/batch-')) return answer.end();
  let size = 0;
  const note = () => require('fs').writeFileSync('.' + request.url, `${size}`);
  request.on('data', part => size += part.length).on('end', note);
  request.socket.on('close', () => request.complete || note());
  answer.writeHead(202).end('accepted');
}).listen(8080);
"""


def upload(address, name, host=None):
    """How many bytes the server read of an upload that curl took for a success."""
    said = sh(f"curl -fsS -m 30 --limit-rate 1M -H 'Idempotency-Key: {name}' --data-binary @batch http://{address}/{name}", host)
    require(said == "accepted", said)
    return int(until(lambda: Path(name).exists() and Path(name).read_text(), 10))


def test_curl_sends_all_of_an_upload_that_was_accepted_early():
    mesh = Mesh(own_applications=True)
    Path("server.js").write_text(SERVER)
    Path("batch").write_bytes(b"." * SIZE)
    spawn("node", "node server.js", "app-a")
    mesh.up()
    require(upload(f"{mesh.address['app-a']}:8080", "batch-1") == SIZE, "the upload is cut without the mesh too")
    size = upload(SERVICE, "batch-2", "client")
    assert size == SIZE


def test_the_rest_of_an_upload_whose_server_accepted_and_left_is_never_taken_for_requests():
    mesh, has_left = Mesh().up(), threading.Event()

    def accept_and_leave(request):
        if request.key != "batch":
            return pay(request)
        request.has_read_body = True
        request.answer(202, b"accepted")
        request.hang_up()
        has_left.set()
    mesh.handle_with(accept_and_leave)
    start, rest = b"." * 300_000, request_bytes(key="inner") * 50_000
    connection = mesh.client().connect(60)
    connection.sendall(request_bytes(key="batch", body=start + rest)[:-len(rest)])
    require(has_left.wait(60), "it did not arrive")
    connection.sendall(rest)
    response = http.client.HTTPResponse(connection)
    response.begin()
    response.read()
    assert response.status == 502
    assert (connection.recv(100), mesh.runs("inner")) == (b"", 0)
