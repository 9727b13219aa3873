"""Runs on a gateway's host, and records which shard has a connection: by a client's packets in that shard's kernel stack,
and, since most never get there, by the shard's own connections to the application."""
import contextlib
import ctypes
import os
import re
import socket
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Iterator

from common import SERVICE, Log

GATEWAY = int(sys.argv[2])
IPV4, SO_ATTACH_FILTER = 0x800, 26
LOAD_WORD, JUMP_IF_EQUAL, RETURN = 0x20, 0x15, 0x06
# Classic BPF: the first 24 bytes of each packet whose destination is the service.
FILTER = [(LOAD_WORD, 0, 0, 16), (JUMP_IF_EQUAL, 0, 1, int.from_bytes(socket.inet_aton(SERVICE), "big")),
          (RETURN, 0, 0, 24), (RETURN, 0, 0, 0)]
HOST = os.readlink("/proc/self/ns/net")
log = Log(sys.argv[1], f"homes-{GATEWAY}")


def stacks() -> dict[str, Path]:
    """Each shard holds a network namespace of its own open."""
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            for path in (process / "fd").iterdir() if b"gateway-shard" in (process / "cmdline").read_bytes() else []:
                with contextlib.suppress(OSError):
                    if (name := os.readlink(path)).startswith("net:") and name != HOST:
                        found[f"{process.name} {name}"] = path
    return found


@contextlib.contextmanager
def while_it_lives() -> Iterator[None]:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        yield


@while_it_lives()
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
                log("home", gateway=GATEWAY, shard=stack.parts[2], client=client)


def callers() -> set[tuple[str, str]]:
    """The source port and the process of each connection to the application."""
    listing = subprocess.run(["ss", "-Htnp", "dport = :9090"], capture_output=True, text=True, check=True).stdout
    return set(re.findall(r":(\d+) +\S+:9090 .*?pid=(\d+)", listing))


watched: set[str] = set()
known: set[tuple[str, str]] = set()
while True:
    for key, stack in stacks().items():
        if key not in watched:
            watched.add(key)
            threading.Thread(target=watch, args=(stack,), daemon=True).start()
    before, known = known, callers()
    for port, shard in known - before:
        log("caller", gateway=GATEWAY, port=int(port), shard=shard)
    time.sleep(0.5)
