"""What one end of a WebSocket sent before it closed reaches the other."""
import contextlib
import fcntl
import struct
import termios
import time

import pytest

from rig.client import request_bytes
from rig.mesh import Mesh
from rig.open_bug import excused_if
from rig.shell import require, until

HANDSHAKE = request_bytes("/events", body=b"", method="GET", headers={
    "Upgrade": "websocket", "Connection": "Upgrade", "Sec-WebSocket-Key": "dGhlIHNhbXBsZSBub25jZQ==", "Sec-WebSocket-Version": 13})
ACCEPTANCE = (b"HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
              b"Sec-WebSocket-Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n\r\n")
EVENTS = (b"\x81\x7e\x03\xe8" + b"paid " * 200) * 1500 + b"\x88\x02\x03\xe8"
ORDERS = (b"\x81\xfe\x03\xe8\0\0\0\0" + b"order" * 200) * 1500 + b"\x88\x80\0\0\0\0"
CLIENTS_PING, SERVERS_PING = b"\x89\x80\0\0\0\0", b"\x89\0"


def deliver(sock, frames):
    """Returns once the peer has acknowledged them all."""
    sock.sendall(frames)
    until(lambda: struct.unpack("i", fcntl.ioctl(sock, termios.TIOCOUTQ, b"1234")) == (0,), 60, 0.01)


def read_slowly(sock, ping):
    received = b""
    with contextlib.suppress(ConnectionError):
        while part := sock.recv(10_000):
            received += part
            time.sleep(0.04)
            with contextlib.suppress(ConnectionError):
                sock.send(ping)
    return received


def open_websocket(serve):
    """Returns the client's socket, and calls `serve` with the server's."""
    def handle(request):
        if request.path != "/events":
            return request.answer()
        request.wfile.write(ACCEPTANCE)
        serve(request.connection)
        request.hang_up()
    mesh = Mesh().up()
    mesh.handle_with(handle)
    sock, head = mesh.client().connect(30), b""
    sock.sendall(HANDSHAKE)
    while not head.endswith(b"\r\n\r\n"):
        head += require(sock.recv(1), "the handshake failed")
    return sock


@pytest.mark.open_bug("a server's reset ends a WebSocket at once, with the messages that its client has yet to take")
def test_a_slow_client_gets_all_that_a_websockets_server_saw_acknowledged():
    events = read_slowly(open_websocket(lambda sock: deliver(sock, EVENTS)), CLIENTS_PING)
    assert EVENTS.startswith(events)
    with excused_if(len(events) > 0):
        assert len(events) == len(EVENTS)


@pytest.mark.open_bug("a client's reset ends a WebSocket at once, with the messages that its server has yet to take")
def test_a_slow_server_gets_all_that_a_websockets_client_saw_acknowledged():
    received = []
    with open_websocket(lambda sock: received.append(read_slowly(sock, SERVERS_PING))) as client:
        deliver(client, ORDERS)
    orders, = require(until(lambda: received, 60), "the server's connection stayed open")
    assert ORDERS.startswith(orders)
    with excused_if(len(orders) > 0):
        assert len(orders) == len(ORDERS)
