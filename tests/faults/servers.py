"""Real application servers, each of which notes when it read a request. ?delay=S makes an answer take that long."""
import os
import signal
import sys
from pathlib import Path

from rig.shell import sh, spawn

NODE = """
const log = require('fs').openSync('reads', 'a');
require('%s').createServer((request, answer) => {
  require('fs').writeSync(log, (request.headers['x-read-at'] ?? Date.now() / 1000) + '\\n');
  const delay = new URL(request.url, 'http://a').searchParams.get('delay');
  request.resume().on('end', () => setTimeout(() => answer.end('paid'), 1000 * delay));
}).on('checkContinue', function (request, answer) {
  this.emit('request', request, answer);
  answer.writeContinue();
}).listen(%d);
"""
NGINX = """
daemon off; user root; worker_processes 4; pid pid; error_log stderr;
events { worker_connections 4096; }
http {
    access_log off; client_body_temp_path bodies; proxy_temp_path answers;
    server {
        listen 8080 backlog=1024 %s;
        location / { proxy_pass http://127.0.0.1:8081; proxy_ignore_client_abort on; proxy_set_header X-Read-At $msec; }
    }
}
"""
THREADS = """
import http.server, os, time
log = open("reads", "a", buffering=1)
class Request(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    def parse_request(self):
        log.write(f"{time.time()}\\n")
        return super().parse_request()
    def handle_expect_100(self):
        return super().handle_expect_100() if %s else True
    def do_POST(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        time.sleep(float(self.path.partition("delay=")[2] or 0))
        self.wfile.write(b"HTTP/1.1 200 OK\\r\\nContent-Length: 4\\r\\n\\r\\npaid")
    do_GET = do_POST
http.server.ThreadingHTTPServer.request_queue_size = 1024
server = http.server.ThreadingHTTPServer(("", %d), Request)
server.socket.setblocking(False)
if %s:
    os.fork()
server.serve_forever()
"""


class Server:
    """`kind` is nginx (four workers before Node), nginx-reuseport, nginx-http2, node, node-http2, threads,
    silent (threads that never say 100), or forked (two processes of threads on one listening socket)."""

    def __init__(self, kind, port=8080):
        self.kind = kind
        if kind in ("threads", "silent", "forked"):
            Path(f"threads{port}.py").write_text(THREADS % (kind != "silent", port, kind == "forked"))
            self.process = spawn(kind, f"{sys.executable} threads{port}.py", "app-a")
            return
        is_behind_nginx = kind.startswith("nginx")
        Path("server.js").write_text(NODE % ("http2" if kind == "node-http2" else "http", 8081 if is_behind_nginx else port))
        self.process = spawn("node", "node server.js", "app-a")
        if is_behind_nginx:
            Path("nginx.conf").write_text(NGINX % kind.partition("-")[2])
            self.process = spawn("nginx", "nginx -p . -e stderr -c nginx.conf", "app-a")

    def one_process(self):
        """Of nginx, the worker that has the most connections."""
        if not self.kind.startswith("nginx"):
            return self.process.pid
        return int(max(sh(f"cat /proc/{self.process.pid}/task/*/children").split(), key=lambda pid: len(os.listdir(f"/proc/{pid}/fd"))))

    def freeze(self):
        self.frozen = self.one_process()
        os.kill(self.frozen, signal.SIGSTOP)

    def thaw(self):
        os.kill(self.frozen, signal.SIGCONT)


def reads():
    """By the wall clock, over all servers."""
    return sorted(float(line) for line in Path("reads").read_text().split())
