"""A service with HTTP/2 on both sides of the gateway, its servers and its clients. Servers note what they run in the file `ran`."""
import sys
from pathlib import Path

import grpc

from http2_clients.payments_grpc import channel_to
from rig.mesh import Mesh, Service
from rig.network import SERVICE, drop
from rig.shell import inside, require, run, spawn, until

ORIGIN = f"https://{SERVICE}"
GRPC_SERVER = f"{sys.executable} {Path(__file__).with_name('grpc_server.py')}"


def http2_mesh(*servers, origins=None, lines="", **settings):
    """Each server is a command that serves h2c on the port that is added to it."""
    ports = tuple(range(8080, 8080 + len(servers)))
    mesh = Mesh(origins, services=[Service("payments", 443, ports, "tls")], own_applications=True,
                extra=f"[gateway.service.payments]\nhttp2 = true\napplication_http2 = true\n{lines}", **settings)
    mesh.servers = {origin: [spawn("server", f"{server} {port}", f"app-{origin}") for server, port in zip(servers, ports)]
                    for origin in mesh.origins}
    mesh.init()
    mesh.router.start()
    mesh.start(*mesh.nodes())
    mesh.await_ready()
    require(until(lambda: all(mesh.local(name)["proxy"]["healthy_applications"] == len(ports) for name in mesh.gateways()), 40), "no server")
    require(until(lambda: mesh.ask("/", key="warm", timeout=2).status not in (0, 503), 40, 0.3), "no service")
    Path("ran").write_text("")
    return mesh


def node_mesh(script, **settings):
    Path("server.js").write_text(script)
    return http2_mesh("node server.js", **settings)


def mesh_by(way, script):
    """`by_detour` leaves clients only a gateway without an application."""
    if way == "at_home":
        return node_mesh(script)
    mesh = node_mesh(script, origins={"a": ["a1"], "b": ["b1"]})
    drop("s1", f"ip saddr {mesh.address['b1']}")
    mesh.servers["a"][0].kill()
    require(until(lambda: mesh.local("a1")["proxy"]["healthy_applications"] == 0, 20), "its server stayed healthy")
    require(until(lambda: all(mesh.ask("/", timeout=1).status == 200 for _ in range(10)), 30), "no request takes a detour")
    return mesh


def node(script, *arguments, seconds=60):
    """What a script prints on the clients' host. Its first argument is the service's URL."""
    Path("client.js").write_text(script)
    words = " ".join(map(str, arguments))
    return run(f"NODE_EXTRA_CA_CERTS=tls.pem timeout {seconds} node --no-warnings client.js {ORIGIN} {words}", "client").text


def channel():
    """On the clients' host. gRPC's threads take the namespace of the one that starts them."""
    with inside("client"):
        made = channel_to(f"{SERVICE}:443")
        grpc.channel_ready_future(made).result(30)
    return made


def outcome(call):
    """What the call returns, or its status with the gateway's name for that."""
    try:
        return call()
    except grpc.RpcError as error:
        return f"{error.code().name} {dict(error.trailing_metadata() or ()).get('seawall-status', '')}".strip()


def ran():
    return Path("ran").read_text().splitlines()
