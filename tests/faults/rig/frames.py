"""An HTTP/2 client that sends exactly the frames that a test gives it."""
import contextlib
import struct

from .client import tls_context
from .shell import require

DATA, HEADERS, RST_STREAM, SETTINGS, PING, GOAWAY = 0, 1, 3, 4, 6, 7
END_STREAM = ACK = 1
END_HEADERS = 4
ENHANCE_YOUR_CALM = 11


def frame(kind, flags, stream, payload=b""):
    return len(payload).to_bytes(3, "big") + struct.pack("!BBI", kind, flags, stream) + payload


def call_head(stream, path):
    fields = {":method": "POST", ":scheme": "https", ":authority": "pay.example", ":path": path, "content-type": "application/grpc", "te": "trailers"}
    literals = (b"\0%c%s%c%s" % (len(name), name.encode(), len(value), value.encode()) for name, value in fields.items())
    return frame(HEADERS, END_HEADERS, stream, b"".join(literals))


def grpc_message(content):
    return b"\0" + len(content).to_bytes(4, "big") + content


class FrameClient:
    """`bodies` has each stream whose response has begun, `ended` those that are over, and `goaway` the code of a GOAWAY."""

    def __init__(self, mesh):
        tls = tls_context()
        tls.set_alpn_protocols(["h2"])
        self.sock = mesh.client(tls=tls).connect(30)
        self.reader = self.sock.makefile("rb")
        self.is_greeted, self.goaway, self.bodies, self.ended = False, None, {}, set()
        self.send(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(SETTINGS, 0, 0))
        require(self.read_until(lambda: self.is_greeted), "the gateway sent no SETTINGS")

    def send(self, frames):
        with contextlib.suppress(OSError):
            self.sock.sendall(frames)

    def read_until(self, condition):
        with contextlib.suppress(OSError):
            while not condition() and len(header := self.reader.read(9)) == 9:
                self.note(*struct.unpack("!BBI", header[3:]), self.reader.read(int.from_bytes(header[:3], "big")))
        return condition()

    def note(self, kind, flags, stream, payload):
        if kind == SETTINGS and not flags & ACK:
            self.send(frame(SETTINGS, ACK, 0))
            self.is_greeted = True
        elif kind == PING and not flags & ACK:
            self.send(frame(PING, ACK, 0, payload))
        elif kind == GOAWAY:
            self.goaway = payload[7]
        elif kind == RST_STREAM:
            self.ended.add(stream)
        elif kind in (DATA, HEADERS):
            self.bodies[stream] = self.bodies.get(stream, b"") + (payload if kind == DATA else b"")
            if flags & END_STREAM:
                self.ended.add(stream)
