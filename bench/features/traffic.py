"""The gateways' CPU time for one exchange of each kind, over TLS. Every response is compared with what the application sent."""
import argparse
import itertools
import json
import random
import statistics
import struct
from collections.abc import Callable
from pathlib import Path
from typing import Any

from rig.client import Client, request_bytes
from rig.mesh import Mesh, Service
from rig.shell import require, together, until

Exchange = Callable[[int], None]

CONNECTIONS = 16
UPGRADE = {"Connection": "Upgrade", "Upgrade": "websocket", "Sec-WebSocket-Version": 13, "Sec-WebSocket-Key": "a" * 22 + "=="}


def charges(size: int) -> bytes:
    rows = [{"id": f"ch_{random.getrandbits(80):x}", "amount": random.randrange(10**5) / 100, "currency": "eur"} for _ in range(size // 50)]
    return json.dumps(rows).encode()[:size]


BODIES = {size: charges(size) for size in (600, 60_000)}


def cpu_seconds(pids: list[int]) -> float:
    return sum(int(task.read_text().split()[0]) for pid in pids for task in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9


def message(size: int) -> bytes:
    return struct.pack(">BBH", 0x81, 126, size) + BODIES[size]


def application(request: Any) -> None:
    request.read_body()
    if not request.headers["Upgrade"]:
        request.answer(body=BODIES[int(request.query.get("size", 600))], headers={"Content-Type": "application/json"})
        return
    request.wfile.write(b"HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
    while frame := request.rfile.read(14):
        request.wfile.write(message(int(frame[6:])))


def asker(client: Client, key_for: Callable[[int], str | None] = lambda size: None, label: str = "200") -> Exchange:
    def exchange(size: int) -> None:
        answer = client.ask(f"/pay?size={size}", key_for(size), timeout=30)
        require((answer.label, answer.body) == (label, BODIES[size]), answer.label)
    return exchange


def repeater(client: Client) -> Exchange:
    def key_for(size: int) -> str:
        return f"{client.source}-{size}"
    for size in BODIES:
        asker(client, key_for)(size)
    return asker(client, key_for, "200 replay")


def talker(client: Client) -> Exchange:
    client.sock.sendall(request_bytes("/socket", body=b"", method="GET", headers=UPGRADE))
    require(b" 101 " in client.sock.recv(4096), "the WebSocket did not open")
    reader = client.sock.makefile("rb")

    def exchange(size: int) -> None:
        client.sock.sendall(b"\x81\x88\0\0\0\0%08d" % size)
        require(reader.read(size + 4) == message(size), "a message differs")
    return exchange


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--exchanges", type=int, default=200, help="on each connection in each round")
    options = parser.parse_args()

    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}, cap=100000, ipv6=True, extra="[gateway]\nworkers = 1\n",
                services=[Service(port=443, tls="tls"), Service("carried", port=25, lines='protocol = "tcp"')]).up()
    require(until(lambda: mesh.client(ipv6=True).ask_once(timeout=2).status == 200, 20), "IPv6 is not served")
    pids, keys = [pid for name in mesh.gateways() for pid in mesh.pids(name)], itertools.count()

    def measure(kind: str, prepare: Callable[[Client], Exchange], connect: Callable[[], Client] = lambda: mesh.client_of("a1")) -> None:
        clients = [connect() for _ in range(CONNECTIONS)]
        with mesh.handling_with(application):
            exchanges = [prepare(client) for client in clients]
            for size in BODIES:
                costs = []
                for count in [5] + [options.exchanges] * options.rounds:
                    before = cpu_seconds(pids)
                    together(lambda exchange: [exchange(size) for _ in range(count)], exchanges)
                    costs.append((cpu_seconds(pids) - before) / CONNECTIONS / count * 1e6)
                del costs[0]  # it warmed up
                print(f"{kind}, {size} B: {statistics.median(costs):.0f} us ({min(costs):.0f} to {max(costs):.0f})")
        for client in clients:
            client.close()

    def at_a1(**settings: int) -> Callable[[], Client]:
        def attempt() -> Client | None:
            client = mesh.client(**settings)
            return client if mesh.address["a1"].endswith("." + client.ask().receipt["peer"]) else client.close()
        return lambda: require(until(attempt, 30, 0), "no connection reached a1")

    measure("no key", asker)
    measure("IPv6", asker, at_a1(ipv6=True))
    measure("new key", lambda client: asker(client, lambda size: f"key-{next(keys)}"))
    measure("replay", repeater)
    measure("WebSocket", talker)
    measure("passthrough, no TLS", asker, at_a1(service=1))
    stranded = [mesh.client_of("a1") for _ in range(CONNECTIONS)]
    mesh.application("a").stop()
    require(until(lambda: mesh.local("a1")["proxy"]["healthy_applications"] == 0, 20), "the application stayed healthy")
    measure("detour", asker, stranded.pop)


if __name__ == "__main__":
    main()
