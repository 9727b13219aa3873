"""Runs on a gateway's host, and records which clients' packets reach its TCP stack. That shows each connection's gateway."""
import contextlib
import ctypes
import os
import socket
import struct
import sys
import time
from pathlib import Path

from common import SERVICE, Log

GATEWAY = int(sys.argv[2])
IPV4, SO_ATTACH_FILTER = 0x800, 26
LOAD_WORD, JUMP_IF_EQUAL, RETURN = 0x20, 0x15, 0x06
# Classic BPF: the first 24 bytes of each packet whose destination is the service.
FILTER = [(LOAD_WORD, 0, 0, 16), (JUMP_IF_EQUAL, 0, 1, int.from_bytes(socket.inet_aton(SERVICE), "big")),
          (RETURN, 0, 0, 24), (RETURN, 0, 0, 0)]
HOST = os.readlink("/proc/self/ns/net")
log = Log(sys.argv[1], f"homes-{GATEWAY}")


def find_stack() -> Path:
    """Each run of a gateway holds a network namespace of its own open."""
    while True:
        with contextlib.suppress(OSError):
            for path in Path("/proc").glob("[0-9]*/fd/*"):
                with contextlib.suppress(OSError):
                    if os.readlink(path).startswith("net:") and os.readlink(path) != HOST:
                        return path
        time.sleep(0.3)


def watch(stack: Path) -> None:
    name = os.readlink(stack)
    with open(stack) as namespace:
        if ctypes.CDLL(None).setns(namespace.fileno(), 0):
            sys.exit("cannot enter the gateway's network namespace")
    logged: dict[str, float] = {}
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(IPV4)) as tap:
        code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in FILTER))
        tap.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", len(FILTER), ctypes.addressof(code)))
        tap.settimeout(0.2)
        while True:
            try:
                packet = tap.recv(24)
            except TimeoutError:
                if os.readlink(stack) != name:
                    return
                continue
            client = f"{packet[13]}:{int.from_bytes(packet[20:22], 'big')}"
            if packet[14:16] == b"\xff\xff" and log.now() > logged.get(client, -10) + 5:
                logged[client] = log.now()
                log("home", gateway=GATEWAY, client=client)


while True:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # That run has ended.
        watch(find_stack())
