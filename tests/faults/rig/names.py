"""Name servers, for applications that mesh.toml gives by host name."""
import socket
import struct
import time
from pathlib import Path

from .application import Application
from .shell import background, inside, sh

NO_ERROR, SERVER_FAILURE, NO_SUCH_NAME = 0, 2, 3


class NameServer:
    """One host's own. `zone` gives each name's addresses. Queries for the families in `failing` get SERVFAIL."""

    def __init__(self, host, zone, delay=0):
        if not Path("resolv.conf").exists():
            sh("echo 'hosts: files dns' > nsswitch.conf; echo 'nameserver 127.0.0.1' > resolv.conf")
            sh("for file in resolv.conf nsswitch.conf; do mount --bind $file /etc/$file; done")
        with inside(host):
            self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind(("127.0.0.1", 53))
        self.zone, self.delay, self.failing, self.failures = zone, delay, set(), 0
        background(self.listen)

    def listen(self):
        while True:
            background(self.answer, *self.socket.recvfrom(512))

    def answer(self, query, peer):
        labels, end = [], 12
        while size := query[end]:
            labels.append(query[end + 1:end + 1 + size].decode())
            end += 1 + size
        name, kind = ".".join(labels), query[end + 2]
        family = socket.AF_INET if kind == 1 else socket.AF_INET6
        code = SERVER_FAILURE if family in self.failing else NO_ERROR if name in self.zone else NO_SUCH_NAME
        self.failures += code == SERVER_FAILURE
        found = [socket.inet_pton(family, one) for one in self.zone.get(name, []) if code == NO_ERROR and ("." in one) == (kind == 1)]
        records = b"".join(struct.pack("!HHHIH", 0xc00c, kind, 1, 0, len(one)) + one for one in found)
        time.sleep(self.delay)
        self.socket.sendto(query[:2] + struct.pack("!5H", 0x8180 | code, 1, len(found), 0, 0) + query[12:end + 5] + records, peer)


def name_applications(mesh, delay=0):
    """Origin a's servers become `a.internal`, which only its own gateways can resolve. Gives each gateway's name server."""
    zones = {origin: {f"{origin}.internal": [mesh.address[f"app-{origin}"]]} for origin in mesh.origins}

    def edit(text):
        for origin in zones:
            text = text.replace(mesh.address[f"app-{origin}"] + ":", f"{origin}.internal:")
        return text
    mesh.edit = edit
    return {gateway: NameServer(gateway, zones[origin], delay) for origin, gateways in mesh.origins.items() for gateway in gateways}


def add_server(mesh, address, port=8080):
    """At origin a. Its receipts have the address as their origin."""
    sh(f"ip address add {address}/24 dev back", "app-a")
    return Application("app-a", address, port, address, mesh.receipts)
