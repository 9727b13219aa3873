"""A keyed request finishes, and its response is stored, whatever becomes of its client."""
import time
from pathlib import Path

from payouts import http2_mesh, pay_out, ran
from rig.client import request_bytes
from rig.mesh import Mesh
from rig.network import drop
from rig.shell import require, spawn, until

NGINX = """
daemon off; user root; pid pid; error_log stderr;
events {}
http {
    access_log off; client_body_temp_path bodies; proxy_temp_path answers;
    server { listen 8080 http2; send_timeout 5s; location / { proxy_pass http://127.0.0.1:8081; } }
}
"""
REPORTER = """
require('http').createServer((request, answer) => request.resume().on('end', () => {
  if (request.url != '/batch') return answer.end();
  require('fs').appendFileSync('ran', 'paid\\n');
  let parts = 9;
  const write = () => parts-- ? (answer.write('paid,500\\n'.repeat(11000)), setTimeout(write, 50)) : answer.end();
  const wait = () => require('fs').existsSync('go') ? write() : setTimeout(wait, 20);
  wait();
})).listen(8081);
"""


def test_a_keyed_call_that_reports_its_progress_finishes_after_its_clients_deadline():
    http2_mesh(settings="application_timeout_s = 3")
    pay_out(16, 0.5, timeout=1.5)
    require(ran("began"), "the call did not arrive")
    until(lambda: ran("paid") == 16, 15)
    time.sleep(1)
    repeat = pay_out(16, 0.5)
    assert (ran("paid"), repeat) == (16, 16)
    assert ran("began") == 1


def test_a_keyed_call_with_a_long_report_finishes_after_its_clients_deadline():
    http2_mesh()
    pay_out(40, 0.15, 50_000, timeout=1.5)
    require(ran("began"), "the call did not arrive")
    until(lambda: ran("paid") == 40, 15)
    assert ran("paid") == 40
    assert (pay_out(40, 0.15, 50_000), ran("began")) == ("key_answer_withheld", 1)


def test_a_response_is_stored_although_its_clients_network_has_died():
    mesh = Mesh(own_applications=True, extra="[gateway.service.payments]\napplication_http2 = true\n")
    Path("ran").touch()
    Path("nginx.conf").write_text(NGINX)
    Path("server.js").write_text(REPORTER)
    spawn("node", "node server.js", "app-a")
    spawn("nginx", "nginx -p . -e stderr -c nginx.conf", "app-a")
    client = mesh.up().client()
    require(until(lambda: mesh.ask().status == 200, 20), "Node did not start")
    client.connect().sendall(request_bytes("/batch", "batch-1"))
    require(until(lambda: ran("paid"), 10, 0.02), "the batch did not arrive")
    drop("client", f"ip daddr {client.source}")
    Path("go").touch()
    until(lambda: mesh.ask("/batch", "batch-1").status == 200, 12, 1)
    repeat = mesh.ask("/batch", "batch-1")
    assert (repeat.label, len(repeat.body)) == ("200 replay", 891_000)
    assert ran("paid") == 1
