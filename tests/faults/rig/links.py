"""Passthrough services with a server of the test's own, and ends that watch TCP's acknowledgements."""
import contextlib
import fcntl
import socket
import struct
import termios
import time

from rig.mesh import Mesh, Service
from rig.shell import background, inside, require, until


def unacknowledged(sock):
    """A FIN counts as a byte."""
    return struct.unpack("i", fcntl.ioctl(sock, termios.TIOCOUTQ, bytes(4)))[0]


def deliver(sock, data):
    """Returns once the peer has acknowledged it all."""
    sock.sendall(data)
    until(lambda: unacknowledged(sock) == 0, 60, 0.01)


def read_slowly(sock, ping):
    received = b""
    with contextlib.suppress(ConnectionError):
        while part := sock.recv(10_000):
            received += part
            time.sleep(0.04)
            with contextlib.suppress(ConnectionError):
                sock.send(ping)
    return received


def start_with_links(serve, **settings):
    """A running mesh whose service 1 is passthrough. serve(socket) gets each connection, also those that close at once."""
    mesh = Mesh(services=[Service(), Service("link", 7000, (7001,), lines='protocol = "tcp"')], own_applications=True, **settings)
    mesh.start_application("a")
    with inside("app-a"):
        listener = socket.create_server(("", 7001), backlog=1024)

    def serve_one(peer):
        with peer, contextlib.suppress(OSError):
            serve(peer)

    def listen():
        while True:
            background(serve_one, listener.accept()[0])

    def connects():
        with contextlib.suppress(OSError), mesh.client(service=1).connect(2):
            return True
    background(listen)
    mesh.up()
    require(until(connects, 20), "the passthrough service did not open")
    return mesh
