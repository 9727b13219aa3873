"""flood.py ADDRESS KIND: for a minute, eight connections from each of two sources send one kind of frame, and come back when they are closed."""
import contextlib
import itertools
import socket
import ssl
import struct
import sys
import threading
import time

GET = b"\x82\x87\x84\x01\x0bpay.example"


def frame(kind, flags, stream, payload=b""):
    return struct.pack(">IBI", len(payload) << 8 | kind, flags, stream) + payload


FRAMES = {
    "resets": lambda stream: frame(1, 5, stream, GET) + frame(3, 0, stream, struct.pack(">I", 8)),
    "continuations": lambda stream: frame(1 if stream == 1 else 9, 0, 1),
    "pings": lambda stream: frame(6, 0, 0, bytes(8)),
    "settings": lambda stream: frame(4, 0, 0, struct.pack(">HI", 4, stream)),
    "windows": lambda stream: frame(1, 5, stream, GET) if stream < 200 else b"",
}


def flood(address, kind, source):
    context, end = ssl.create_default_context(cafile="tls.pem"), time.monotonic() + 60
    context.set_alpn_protocols(["h2"])
    while time.monotonic() < end:
        with contextlib.suppress(OSError), context.wrap_socket(socket.create_connection((address, 443), 30, (source, 0)),
                                                               server_hostname="pay.example") as sock:
            sock.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, struct.pack(">HI", 4, 0)))
            streams = itertools.count(1, 2)
            while time.monotonic() < end:
                sock.sendall(b"".join(FRAMES[kind](next(streams)) for _ in range(90)))
                if kind == "windows" and not sock.recv(65536):
                    break
        time.sleep(0.05)


if __name__ == "__main__":
    for n in range(16):
        threading.Thread(target=flood, args=(*sys.argv[1:], f"100.70.{n % 2}.2")).start()
