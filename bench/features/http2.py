"""What HTTP/2 costs beside HTTP/1.1, in a gateway and in nginx: CPU a request under h2load, and an idle connection's memory."""
import argparse
import re
import resource
import ssl
import statistics
import struct
import time
from pathlib import Path

from rig.client import Client, request_bytes, tls_context
from rig.mesh import Mesh, Service
from rig.network import PLAIN_WIRE, SERVICE
from rig.shell import require, sh, spawn, together, until
from traffic import cpu_seconds

PEER = "198.51.100.1"  # the router, which is as near to the clients as nginx can be
NGINX = """daemon off; pid %s.pid; worker_processes 1; worker_rlimit_nofile 19000; events { worker_connections 19000; }
http { access_log off; keepalive_requests 100000000; keepalive_timeout 600; %s }"""
APPLICATION = f'server {{ listen 8080; return 200 "{"x" * 600}"; }}'
PROXY = """upstream app { server %s:8080; keepalive 256; keepalive_requests 100000000; }
server { listen 443 ssl http2; ssl_certificate tls.pem; ssl_certificate_key tls.key; ssl_protocols TLSv1.3;
  ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
  location / { proxy_pass http://app; proxy_http_version 1.1; proxy_set_header Connection ""; } }"""
# In the first two, each request finds its connection idle, and so has a session rebuilt.
LOADS = {"HTTP/1.1": "--h1 -c 100 --rps 40", "HTTP/2": "-c 100 --rps 40", "HTTP/2, 10 streams": "-c 10 -m 10 --rps 400"}


def anonymous_bytes(pids: list[int]) -> int:
    return sum(int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]) << 10 for pid in pids)


def microseconds(pids: list[int], address: str, load: str, requests: int) -> float:
    before = cpu_seconds(pids)
    text = sh(f"h2load {load} -n {requests} -d body -H 'authorization: Bearer 0123456789' https://{address}/pay", "client")
    spent = cpu_seconds(pids) - before
    require(f"status codes: {requests} 2xx" in text and re.search(rf"\({600 * requests}\) data", text), text)
    return spent / requests * 1e6


def frame(kind: int, flags: int, stream: int, payload: bytes = b"") -> bytes:
    return struct.pack(">IBI", len(payload) << 8 | kind, flags, stream) + payload


def open_idle(address: str, protocol: str, count: int) -> object:
    """Each has had one answer."""
    def some(_: int) -> list[ssl.SSLSocket]:
        context, sockets = tls_context(), []
        context.set_alpn_protocols([protocol])
        for _ in range(count // 4):
            sock, text = Client(port=443, tls=context, address=address).connect(), b""
            if protocol == "h2":
                sock.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0) + frame(1, 5, 1, b"\x82\x87\x84\x01\x0bpay.example"))
            else:
                sock.sendall(request_bytes("/", body=b"", method="GET"))
            while b"x" * 600 not in text:
                text += require(sock.recv(4096), f"it closed after {text!r}")
            if protocol == "h2":
                sock.sendall(frame(4, 1, 0))
            sockets.append(sock)
        return sockets
    return together(some, range(4))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--requests", type=int, default=20000, help="of each load in each round")
    parser.add_argument("--connections", type=int, default=4000, help="idle ones of each version")
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

    mesh = Mesh(services=[Service(port=443, tls="tls")], own_applications=True, cap=100000,
                extra="[gateway]\nworkers = 1\n[gateway.service.payments]\nhttp2 = true\nexpect_continue = true\n")
    Path("body").write_bytes(bytes(200))
    Path("app.conf").write_text(NGINX % ("app", APPLICATION))
    spawn("app", "nginx -p . -e stderr -c app.conf", "app-a")
    mesh.up()
    sh(f"""ip link add app type veth peer name peer netns app-a; ip address add 10.9.0.1/24 dev app; ip link set app up
           ethtool -K app {PLAIN_WIRE}; ip -n app-a address add 10.9.0.2/24 dev peer; ip -n app-a link set peer up""", "router")
    Path("peer.conf").write_text(NGINX % ("peer", PROXY % "10.9.0.2"))
    master = spawn("peer", "nginx -p . -e stderr -c peer.conf", "router").pid
    worker = require(until(lambda: Path(f"/proc/{master}/task/{master}/children").read_text().split(), 10), "no nginx")
    servers = {"gateway": (mesh.pids("a1"), SERVICE), "nginx": (list(map(int, worker)), PEER)}

    kept = []
    for name, (pids, address) in servers.items() if options.connections else ():
        kept.append(open_idle(address, "h2", 200))  # what is allocated only once
        for protocol in ("h2", "http/1.1"):
            before = anonymous_bytes(pids)
            kept.append(open_idle(address, protocol, options.connections))
            time.sleep(3)
            print(f"{name}, {protocol}: an idle connection takes {(anonymous_bytes(pids) - before) / options.connections:.0f} B")

    costs: dict[tuple[str, str], list[float]] = {(name, load): [] for name in servers for load in LOADS}
    for _ in range(options.rounds + 1):
        for (name, load), results in costs.items():
            results.append(microseconds(*servers[name], LOADS[load], options.requests))
    for (name, load), (_, *results) in costs.items():
        ratios = [ours / base for ours, base in zip(results, costs[name, "HTTP/1.1"][1:])]
        print(f"{name}, {load}: {statistics.median(results):.1f} us a request ({min(results):.1f} to {max(results):.1f}), "
              f"{statistics.median(ratios):.2f} times HTTP/1.1 ({min(ratios):.2f} to {max(ratios):.2f})")

    for name, (_, address) in servers.items():
        text = sh(f"h2load -c 1 -m 100 -n {options.requests} -d body https://{address}/pay", "client")
        print(f"{name}, one connection:", re.findall(r"[\d.]+ req/s", text)[0], "and", re.findall(r"status codes: (.*)", text)[0])


if __name__ == "__main__":
    main()
