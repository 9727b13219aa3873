"""An ordinary gRPC server, which notes what it does in the file `ran`: grpc_server.py [--threads N] [--broken] PORT"""
import argparse
import concurrent.futures
import signal
import threading
import time
from pathlib import Path

import grpc

receipts = {}


def note(*words):
    with open("ran", "a") as log:
        log.write(" ".join(map(str, words)) + "\n")


def field(context, name):
    return dict(context.invocation_metadata()).get(name)


def pay(request, context):
    if request == b"metadata first":
        context.send_initial_metadata([("request-id", "7")])
    if field(context, "authorization") == "expired":
        context.abort(grpc.StatusCode.UNAUTHENTICATED, "the token has expired")
    if options.broken or Path("broken").exists():
        context.abort(grpc.StatusCode.UNAVAILABLE, "the database is down")
    note("paid", field(context, "idempotency-key"))
    time.sleep(0.1)
    return b"paid"


def pay_slowly(request, context):
    note("paid", field(context, "idempotency-key"))
    time.sleep(3)
    return b"paid"


def pay_once(request, context):
    """Knows its keys. A payment lasts until the file `finish` exists, and a repeat meanwhile gets the status that it names."""
    key = field(context, "idempotency-key")
    if key not in receipts:
        receipts[key] = None
        while not Path("finish").exists():
            time.sleep(0.05)
        receipts[key] = b"paid"
        note("paid", key)
    return receipts[key] or context.abort(grpc.StatusCode[request.decode()], "the first attempt is still running")


def pay_then_expire(request, context):
    note("paid", field(context, "idempotency-key"))
    yield b"paid"
    context.abort(grpc.StatusCode.UNAUTHENTICATED, "the token has expired")


def upload(records, context):
    context.send_initial_metadata([("request-id", "7")])
    size = 0
    for record in records:
        if record == b"pay":
            note("paid", field(context, "idempotency-key"))
        if record == b"bad":
            context.abort(grpc.StatusCode.INVALID_ARGUMENT, "bad record")
        if record == b"late":
            context.abort(grpc.StatusCode.UNAUTHENTICATED, "the token has expired")
        size += len(record)
        time.sleep(0.002)
    return b"%d" % size


def watch(request, context):
    """Sends no metadata, reads no more than it must, and waits for an event that never comes."""
    ended = threading.Event()
    is_active = context.add_callback(ended.set)
    note("watching")
    if is_active:
        ended.wait()
    note("cancelled")
    yield b""


parser = argparse.ArgumentParser()
parser.add_argument("--threads", type=int, default=200)
parser.add_argument("--broken", action="store_true")
parser.add_argument("port")
options = parser.parse_args()
server = grpc.server(concurrent.futures.ThreadPoolExecutor(options.threads), [grpc.method_handlers_generic_handler("Payments", {
    "Pay": grpc.unary_unary_rpc_method_handler(pay),
    "PaySlowly": grpc.unary_unary_rpc_method_handler(pay_slowly),
    "PayOnce": grpc.unary_unary_rpc_method_handler(pay_once),
    "PayThenExpire": grpc.unary_stream_rpc_method_handler(pay_then_expire),
    "Upload": grpc.stream_unary_rpc_method_handler(upload),
    "Watch": grpc.unary_stream_rpc_method_handler(watch),
    "WatchUnread": grpc.stream_stream_rpc_method_handler(watch),
    "Echo": grpc.stream_stream_rpc_method_handler(lambda messages, context: messages)})])
server.add_insecure_port(f"0.0.0.0:{options.port}")
signal.signal(signal.SIGTERM, lambda *_: server.stop(10))
server.start()
server.wait_for_termination()
