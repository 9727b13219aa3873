"""calls.py RATE SECONDS: pays with the real gRPC client over both families, and logs as client.js does."""
import hashlib
import itertools
import json
import random
import sys
import threading
import time
from pathlib import Path

import grpc

rate, seconds = map(int, sys.argv[1:])
record, attempts = open("calls.jsonl", "ab", buffering=0), itertools.count()
options = [("grpc.enable_http_proxy", 0), ("grpc.use_local_subchannel_pool", 1), ("grpc.ssl_target_name_override", "203.0.113.1"),
           ("grpc.max_reconnect_backoff_ms", 1000)]
credentials = grpc.ssl_channel_credentials(Path("tls.pem").read_bytes())
seats = [(source, grpc.secure_channel(target, credentials, options).unary_unary("/Payments/Pay"))
         for source, target in [("198.51.100.7", "203.0.113.1:8443"), ("2001:db8:c11::7", "[2001:db8:5ea::1]:8443")] * 8]


def log(kind, **fields):
    record.write(json.dumps({"kind": kind, **fields}).encode() + b"\n")


def digest(data):
    return hashlib.sha256(data).hexdigest()[:16]


def attempt(key, size, delay):
    source, method = seats[int(len(seats) * random.random() ** 2)]
    number, began = f"g{next(attempts)}", time.monotonic()
    call = method.future(key.encode(), timeout=0.02 if random.random() < 0.05 else 8, metadata=[
        ("x-payment", key), ("idempotency-key", key), ("x-attempt", number), ("x-size", str(size)), ("authorization", "Bearer g"),
        ("x-delay", str(delay)), ("cookie", f"a={key[1:]}; b=2")])
    is_whole = call.code() == grpc.StatusCode.OK
    log("attempt", attempt=number, id=key, t=began, end=time.monotonic(), version="gRPC", source=source, whole=is_whole,
        fields=dict([*(call.initial_metadata() or ()), *(call.trailing_metadata() or ())]), text=call.details(),
        **{"status": 200, "answer": digest(call.result())} if is_whole else {"error": call.code().name})
    return is_whole


def pay(key):
    size, delay = random.choice([100, 600, 40000]), random.choice([0, 30, 300])
    message = len(key).to_bytes(5, "big") + key.encode()
    log("payment", id=key, keyed=True, body=digest(message), length=len(message), size=size, leak=False)
    for _ in range(4):
        if attempt(key, size, delay) and random.random() > 0.3:
            return
        time.sleep(random.uniform(1, 5))


for n in range(rate * seconds):
    threading.Thread(target=pay, args=[f"g{n}"]).start()
    time.sleep(1 / rate)
