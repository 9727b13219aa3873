"""The gateway's ports towards its applications, each of which TIME_WAIT can hold for a minute."""
import socket
import time
from pathlib import Path

from rig.links import start_with_links
from rig.mesh import Mesh, Service
from rig.shell import sh, spawn, until

UPLOADS = 16000
SERVER = "require('http').createServer((request, answer) => request.resume().on('end', () => answer.writeHead(204).end())).listen(8080)"
CLIENTS = """
const http = require('http'), agent = new http.Agent({keepAlive: true}), body = Buffer.alloc(17000);
let left = %d;
const retry = () => setTimeout(send, 1000);
const send = () => left > 0 && http.request('http://203.0.113.1/events', {method: 'POST', agent}, answer => {
  left -= answer.statusCode == 204;
  answer.resume().on('end', answer.statusCode == 204 ? send : retry);
}).on('error', retry).end(body);
for (let n = 0; n < 16; ++n) send();
"""


def test_uploads_that_get_204_leave_half_of_the_ports_and_a_late_reader_its_body():
    mesh = Mesh(own_applications=True, services=[Service(), Service("uploads", port=81, servers=(8081,))])
    Path("server.js").write_text(SERVER)
    Path("clients.js").write_text(CLIENTS % UPLOADS)
    spawn("server", "node server.js", "app-a")
    mesh.start_application("a", 8081)
    bodies = []

    def accept_and_then_read(request):
        request.answer(202, b"accepted", {"Connection": "close"})
        time.sleep(1)
        bodies.append(request.read_body())
    mesh.handle_with(accept_and_then_read)
    mesh.up()
    sh("timeout 300 node clients.js", "client")
    assert int(sh("ss -Htn state time-wait dport 8080 | wc -l", "a1")) < 28232 / 2
    assert until(lambda: mesh.client(service=1).ask(body=b"x" * 40000).status == 202, 20, 1)
    assert until(lambda: bodies, 10) == [b"x" * 40000]


def test_passthrough_clients_that_close_first_do_not_use_up_the_ports():
    mesh = start_with_links(lambda peer: peer.sendall(peer.makefile("rb").read()))
    sh("sysctl -qw net.ipv4.ip_local_port_range='40000 40299'", "a1")
    for number in range(700):
        with mesh.client(service=1).connect(10) as link:
            link.sendall(b"%d" % number)
            link.shutdown(socket.SHUT_WR)
            assert link.makefile("rb").read() == b"%d" % number
