"""Usage: closes.py ADDRESS PORT. Plays both ends of a passthrough service, and checks each way of closing."""
import ctypes
import os
import socket
import struct
import sys
import time

address, port = sys.argv[1], int(sys.argv[2])
socket.setdefaulttimeout(30)


def enter(namespace):
    assert ctypes.CDLL(None).setns(os.open(f"/run/netns/{namespace}", os.O_RDONLY), 0) == 0


def connect():
    client = socket.create_connection((address, port))
    client.sendall(b"!")
    while True:
        server, _ = listener.accept()
        if server.recv(1):  # a health check sends nothing
            return client, server


def read_to_end(end):
    return end.makefile("rb").read()


enter("application")
listener = socket.create_server(("", port))
enter("clients")
deadline = time.monotonic() + 60
while True:
    try:
        closing = [connect(), connect()[::-1]]
        break
    except ConnectionRefusedError:  # until the application counts as healthy
        assert time.monotonic() < deadline
        time.sleep(0.2)
resetting = [connect(), connect()[::-1]]

for first, second in closing:
    first.sendall(b"question")
    first.shutdown(socket.SHUT_WR)
    assert read_to_end(second) == b"question"
time.sleep(6)  # past the deadline for stalls, and long enough for a quiet connection to leave the kernel
for first, second in closing:
    second.sendall(b"answer" * 5000)
    second.close()
    assert read_to_end(first) == b"answer" * 5000

for first, second in resetting:
    first.sendall(b"denied")
    assert second.recv(6) == b"denied"
    first.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    first.close()
    try:
        sys.exit(f"a reset arrived as {second.recv(1)!r}")
    except ConnectionResetError:
        pass
