"""A mesh with HTTP/2 on both sides of its gateway. Run as a program, this is its grpcio server, which notes its work in `ran`."""
import concurrent.futures
import sys
import time
from pathlib import Path

import grpc

from rig.mesh import Mesh, Service
from rig.network import SERVICE
from rig.shell import inside, spawn

SERVER = f"{sys.executable} {__file__}"


def http2_mesh(settings=""):
    """`settings` are lines of [gateway]."""
    mesh = Mesh(services=[Service(port=443, tls="tls")], own_applications=True,
                extra=f"[gateway]\n{settings}\n[gateway.service.payments]\nhttp2 = true\napplication_http2 = true\n")
    Path("ran").touch()
    spawn("server", SERVER, "app-a")
    return mesh.up()


def channel():
    """gRPC's threads take the namespace of the one that starts them."""
    with inside("client"):
        made = grpc.secure_channel(f"{SERVICE}:443", grpc.ssl_channel_credentials(Path("tls.pem").read_bytes()),
                                   [("grpc.enable_http_proxy", 0), ("grpc.use_local_subchannel_pool", 1)])
        grpc.channel_ready_future(made).result(30)
    return made


def pay_out(count, pause, size=10, key="batch-1", timeout=30):
    """Asks for `count` payouts, each after `pause` and with a report of `size` bytes. Returns how many were reported, or the error."""
    try:
        with channel() as link:
            call = link.unary_stream("/Payouts/Batch")
            return len(list(call(f"{count} {pause} {size}".encode(), timeout, [("idempotency-key", key)])))
    except grpc.RpcError as error:
        return dict(error.trailing_metadata() or ()).get("seawall-status", error.code().name)


def ran(what):
    return Path("ran").read_text().split().count(what)


def note(what):
    with open("ran", "a") as log:
        log.write(what + "\n")


def batch(request, context):
    count, pause, size = request.split()
    context.send_initial_metadata([("batch", "accepted")])
    note("began")
    for _ in range(int(count)):
        time.sleep(float(pause))
        note("paid")
        yield b"." * int(size)


if __name__ == "__main__":
    handlers = grpc.method_handlers_generic_handler("Payouts", {"Batch": grpc.unary_stream_rpc_method_handler(batch)})
    server = grpc.server(concurrent.futures.ThreadPoolExecutor(20), [handlers])
    server.add_insecure_port("0.0.0.0:8080")
    server.start()
    server.wait_for_termination()
