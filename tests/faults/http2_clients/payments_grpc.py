"""A gRPC server, and a client whose four payers share a channel: payments_grpc.py serve | pay ADDRESS"""
import concurrent.futures
import itertools
import sys
import threading
import time
from pathlib import Path

import grpc


def pay(request, context):
    if ("authorization", "expired") in context.invocation_metadata():
        context.abort(grpc.StatusCode.UNAUTHENTICATED, "expired")
    with open("ran", "a") as log:
        print(dict(context.invocation_metadata()).get("idempotency-key", "-"), file=log)
    if request == b"too much":
        context.abort(grpc.StatusCode.FAILED_PRECONDITION, "declined")
    if request == b"deadline":
        return b"%d" % context.time_remaining()
    if request.startswith(b"leak "):
        context.send_initial_metadata([("from", request.decode())])
        context.set_trailing_metadata([("by", request.decode())])
        return request
    if request == b"in steps":
        context.send_initial_metadata([("step", "1")])
        time.sleep(8)
    time.sleep(3 if request == b"slowly" else 0.03)
    context.set_trailing_metadata([("receipt", str(time.time_ns()))])
    return b"paid " + request


def ticks(request, context):
    context.add_callback(Path("cancelled").touch)
    for n in range(int(request)):
        yield b"%d" % n
        time.sleep(0.02)


def serve():
    server = grpc.server(concurrent.futures.ThreadPoolExecutor(200), [grpc.method_handlers_generic_handler("Payments", {
        "Pay": grpc.unary_unary_rpc_method_handler(pay),
        "Ticks": grpc.unary_stream_rpc_method_handler(ticks),
        "Sum": grpc.stream_unary_rpc_method_handler(lambda parts, context: b"%d" % sum(map(len, parts))),
        "Echo": grpc.stream_stream_rpc_method_handler(lambda messages, context: messages)})])
    server.add_insecure_port("0.0.0.0:8081")
    server.start()
    server.wait_for_termination()


def channel_to(address):
    return grpc.secure_channel(address, grpc.ssl_channel_credentials(Path("tls.pem").read_bytes()), [("grpc.enable_http_proxy", 0)])


def keep_paying(call, numbers):
    for key in (f"grpc-{n}" for n in numbers):
        try:
            status = 200 if call(b"500", metadata=[("idempotency-key", key)], timeout=60) == b"paid 500" else "wrong"
        except grpc.RpcError as error:
            status = f"{error.code().name} {error.details()}"
        sys.stdout.write(f"paid {key} {status}\n")
        sys.stdout.flush()
        time.sleep(0.2)


if __name__ == "__main__":
    if sys.argv[1] == "serve":
        serve()
    arguments = channel_to(sys.argv[2]).unary_unary("/Payments/Pay"), itertools.count()
    for _ in range(4):
        threading.Thread(target=keep_paying, args=arguments).start()
