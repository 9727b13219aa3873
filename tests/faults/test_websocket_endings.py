"""What one end of a WebSocket sent before it closed reaches the other."""
from rig.client import request_bytes
from rig.links import deliver, read_slowly
from rig.mesh import Mesh
from rig.shell import require, until

HANDSHAKE = request_bytes("/events", body=b"", method="GET", headers={
    "Upgrade": "websocket", "Connection": "Upgrade", "Sec-WebSocket-Key": "dGhlIHNhbXBsZSBub25jZQ==", "Sec-WebSocket-Version": 13})
ACCEPTANCE = (b"HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
              b"Sec-WebSocket-Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n\r\n")
EVENTS = (b"\x81\x7e\x03\xe8" + b"paid " * 200) * 1500 + b"\x88\x02\x03\xe8"
ORDERS = (b"\x81\xfe\x03\xe8\0\0\0\0" + b"order" * 200) * 1500 + b"\x88\x80\0\0\0\0"
CLIENTS_PING, SERVERS_PING = b"\x89\x80\0\0\0\0", b"\x89\0"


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


def test_a_slow_client_gets_all_that_a_websockets_server_saw_acknowledged():
    events = read_slowly(open_websocket(lambda sock: deliver(sock, EVENTS)), CLIENTS_PING)
    assert EVENTS.startswith(events)
    assert len(events) == len(EVENTS)


def test_a_slow_server_gets_all_that_a_websockets_client_saw_acknowledged():
    received = []
    with open_websocket(lambda sock: received.append(read_slowly(sock, SERVERS_PING))) as client:
        deliver(client, ORDERS)
    orders, = require(until(lambda: received, 60), "the server's connection stayed open")
    assert ORDERS.startswith(orders)
    assert len(orders) == len(ORDERS)
