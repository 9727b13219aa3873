"""An application server inside the test's process, so that the record of what ran is exact."""
import contextlib
import itertools
import json
import os
import socket
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import NamedTuple
from urllib.parse import parse_qsl, urlsplit

from .shell import background, inside, now

receipt_numbers = itertools.count(1)


class Receipt(NamedTuple):
    """A request whose head was read."""
    time: float
    path: str
    key: str
    origin: str
    peer: str
    port: int
    in_flight: int


class Request(BaseHTTPRequestHandler):
    """What an application's `handle` gets. It calls answer(), or writes to `wfile` itself."""
    protocol_version = "HTTP/1.1"
    server_version = "rig"
    checks_lengths = skips_bodies = True  # unlike http.server, so that its connections are reused after a body
    disable_nagle_algorithm = True

    def serve(self):
        if self.checks_lengths and len(self.headers.get_all("Content-Length", [])) > 1:
            return self.send_error(400)
        self.has_read_body = False
        application, target = self.server, urlsplit(self.path)
        self.key, self.query = self.headers["Idempotency-Key"], dict(parse_qsl(target.query))
        with application.lock:
            application.in_flight += 1
            application.receipts.append(Receipt(now(), target.path, self.key, application.origin, self.client_address[0],
                                                application.server_port, application.in_flight))
        try:
            if self.skips_bodies and target.path == "/seawall-trial":
                self.answer(404)
            else:
                application.handle(self)
        finally:
            with application.lock:
                application.in_flight -= 1
        if self.skips_bodies and not self.has_read_body and not self.close_connection:
            self.rfile.read(int(self.headers.get("Content-Length", 0)))

    do_GET = do_HEAD = do_POST = do_PUT = do_DELETE = do_OPTIONS = serve

    def handle_expect_100(self):
        return super().handle_expect_100() if self.server.says_continue else True

    def log_message(self, *words):
        pass

    def read_body(self):
        self.has_read_body = True
        if "chunked" not in self.headers.get("Transfer-Encoding", ""):
            return self.rfile.read(int(self.headers.get("Content-Length", 0)))
        body = b""
        while size := int(self.rfile.readline(), 16):
            body += self.rfile.read(size + 2)[:-2]
        while self.rfile.readline().strip():
            pass
        return body

    def answer(self, status=200, body=b"", headers=()):
        """With a body of None the answer is chunked: go on with chunk(), and end with chunk(b"")."""
        framing = {"Transfer-Encoding": "chunked"} if body is None else {"Content-Length": len(body)}
        self.send_response(status)
        for name, value in (framing | dict(headers)).items():
            self.send_header(name, value)
        self.end_headers()
        if body and self.command != "HEAD":
            self.wfile.write(body)

    def chunk(self, data):
        self.wfile.write(b"%x\r\n%s\r\n" % (len(data), data))

    def hang_up(self):
        self.close_connection = True


def pay(request):
    """The usual `handle`: a line of JSON with a new receipt number. ?delay=S&size=N&status=C steer it, and ?hang_up=1.
    A 307 or 308 leads to ?to=TARGET, or else to /pay."""
    request.read_body()
    time.sleep(float(request.query.get("delay", 0)))
    if "hang_up" in request.query:
        return request.hang_up()
    peer = request.client_address[0].rpartition(".")[2]  # a whole address would be masked
    line = json.dumps({"key": request.key, "receipt": next(receipt_numbers), "peer": peer})
    status = int(request.query.get("status", 200))
    location = {"Location": request.query.get("to", "/pay")} if status in (307, 308) else {}
    request.answer(status, line.encode() + b"\n" + os.urandom(int(request.query.get("size", 0))),
                   {"Content-Type": "application/octet-stream"} | location)


class Application(ThreadingHTTPServer):
    request_queue_size = 4096
    block_on_close = False

    def __init__(self, host, address, port, origin, receipts):
        with inside(host):
            super().__init__((address, port), Request, bind_and_activate=False)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.socket.bind((address, port))
        self.server_activate()
        self.server_port, self.origin, self.receipts = port, origin, receipts
        self.handle, self.says_continue = pay, True
        self.lock, self.in_flight, self.connections = threading.Lock(), 0, set()
        background(self.serve_forever, 0.05)

    def finish_request(self, connection, peer):
        self.connections.add(connection)
        with contextlib.suppress(OSError):
            super().finish_request(connection, peer)
        self.connections.discard(connection)

    def stop(self):
        self.shutdown()
        self.server_close()
        for connection in list(self.connections):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def fullest_second(receipts):
    times, most, first = sorted(receipt.time for receipt in receipts), 0, 0
    for last, moment in enumerate(times):
        while moment - times[first] >= 1:
            first += 1
        most = max(most, last - first + 1)
    return most
