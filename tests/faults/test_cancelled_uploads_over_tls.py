"""An HTTP/2 client cancels an upload that its busy handler has yet to read, and then pays on the same connection."""
from pathlib import Path

import pytest

from rig.certificates import certificate
from rig.http2 import node
from rig.mesh import Mesh, Service
from rig.shell import sh, spawn

SERVER = """package main
import ("crypto/tls"; "io"; "net/http"; "os"; "time")
func main() {
    server := http.Server{Addr: ":8080", TLSNextProto: map[string]func(*http.Server, *tls.Conn, http.Handler){}}
    http.HandleFunc("/", func(answer http.ResponseWriter, request *http.Request) {
        if request.URL.Path == "/batch" { time.Sleep(20 * time.Second) }
        io.Copy(io.Discard, request.Body) })
    if os.Args[1] == "tls" { server.ListenAndServeTLS("app.pem", "app.key") } else { server.ListenAndServe() } }"""

CLIENT = """
const http2 = require('http2'), link = http2.connect(process.argv[2]), sleep = require('timers/promises').setTimeout;
const pay = key => new Promise(done => link.request({':method': 'POST', ':path': '/pay', 'idempotency-key': key})
  .on('response', head => done(head['seawall-status'] ?? head[':status'])).end('amount=500').resume());
(async () => {
  const upload = link.request({':method': 'POST', ':path': '/batch', 'content-length': 5 * process.argv[3]}).on('error', () => {});
  upload.write(Buffer.alloc(+process.argv[3], 'x'));
  await sleep(1000);
  upload.destroy(new Error('cancelled'));
  await sleep(2000);
  for (const key of ['a', 'b', 'c']) console.log(await pay(key));
  process.exit();
})();
"""


@pytest.mark.parametrize("sent", [400_000, pytest.param(10_000_000, id="blocked_upload")])
@pytest.mark.parametrize("kind", ["plain", "tls"])
def test_payments_are_served_after_a_cancelled_upload(kind, sent):
    tls = f'tls_name = "app"\ntls_ca = "{certificate("app")}"\n' if kind == "tls" else ""
    mesh = Mesh(services=[Service(port=443, tls="tls")], own_applications=True,
                extra=f"[gateway.service.payments]\nhttp2 = true\nexpect_continue = true\n{tls}")
    Path("server.go").write_text(SERVER)
    sh(f"GOCACHE={Path.cwd()}/go go build -o server server.go")
    spawn("server", f"./server {kind}", "app-a")
    mesh.up()
    assert node(CLIENT, sent).split() == ["200"] * 3
