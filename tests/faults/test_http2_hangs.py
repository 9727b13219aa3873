"""No stream waits for ever on another, or on a message that will never come."""
import queue
import random
import sys
from pathlib import Path

import pytest

from rig.application import pay
from rig.http2 import GRPC_SERVER, channel, http2_mesh, node, outcome, ran
from rig.mesh import Mesh, Service
from rig.shell import require, sh, until


def test_uploads_that_wait_for_a_servers_thread_do_not_stop_those_that_have_one():
    http2_mesh(f"{GRPC_SERVER} --threads 2")
    upload = channel().stream_unary("/Payments/Upload")
    calls = [upload.future(iter([bytes(65536)] * 160), timeout=40) for _ in range(6)]
    assert [outcome(call.result) for call in calls] == [b"10485760"] * 6


@pytest.mark.parametrize("way", ["at_home", "by_detour"])
def test_calls_that_are_cancelled_before_the_servers_metadata_end_there_and_free_their_channel(way):
    mesh = http2_mesh(GRPC_SERVER, origins={"a": ["a1"], "b": ["b1"], "c": ["c1"]} if way == "by_detour" else None)
    rpc = channel()
    watch = rpc.unary_stream("/Payments/Watch")
    if way == "by_detour":
        home = require(until(lambda: len(homes := [name for name in mesh.gateways() if mesh.local(name)["proxy"]["connections"]]) == 1 and homes[0], 20),
                       "no gateway has the channel")
        mesh.servers[home[0]][0].kill()
        require(until(lambda: mesh.local(home)["proxy"]["healthy_applications"] == 0, 20), "it stayed healthy")
    for count in range(1, 131):
        call = watch(b"") if count % 10 else rpc.stream_stream("/Payments/WatchUnread")(iter([bytes(65536)] * 400))
        assert until(lambda: ran().count("watching") == count, 10, 0.02), f"call {count} did not begin"
        call.cancel()
    assert until(lambda: ran().count("cancelled") == 130, 10), ran().count("cancelled")
    assert outcome(lambda: rpc.unary_unary("/Payments/Pay")(b"500", timeout=10)) == b"paid"


def test_a_message_that_begins_like_an_archive_does_not_wait_for_the_next():
    """Each is the protobuf {1: 29, 2: a UUID}, which begins like zlib."""
    http2_mesh(GRPC_SERVER)
    chance, sent = random.Random(1), queue.Queue()
    echoes = channel().stream_stream("/Payments/Echo")(iter(sent.get, None), timeout=20)
    for _ in range(300):
        sent.put(message := bytes([0x08, 29, 0x12, 16]) + chance.randbytes(16))
        assert outcome(lambda: next(echoes)) == message


BESIDE_DOWNLOADS = """
const session = require('http2').connect(process.argv[2], {settings: {initialWindowSize: 6 << 20}});
session.on('connect', () => session.setLocalWindowSize(15 << 20));  // Chromium's windows
const sleep = (seconds, value) => new Promise(done => setTimeout(done, 1000 * seconds, value));
const pay = (key, body) => new Promise(done => session.request({':method': 'POST', ':path': '/pay', 'idempotency-key': key})
  .on('response', head => done(head[':status'])).on('error', error => done(error.code)).resume().end(body));
(async () => {
  await pay('order-7', 'amount=500');
  await Promise.all([...Array(8)].map(() => new Promise(done => session.request({':path': '/statement'}).on('data', done))));
  console.log(`${await pay('order-7', 'amount=600')} ${await Promise.race([pay('order-8', 'amount=500'), sleep(20, 'nothing')])}`);
  process.exit();
})()
"""


def test_a_payment_behind_a_refusal_does_not_wait_for_downloads():
    """With several, the gateway always has more to send than its socket takes."""
    mesh = Mesh(services=[Service(port=443, tls="tls")], extra="[gateway.service.payments]\nhttp2 = true\nexpect_continue = true\n").up()
    mesh.handle_with(lambda request: request.answer(200, b"a" * (3 << 20)) if request.path == "/statement" else pay(request))
    sh("tc qdisc replace dev inside root tbf rate 2mbit burst 16k latency 50ms", "router")
    refusal, payment = node(BESIDE_DOWNLOADS).split()
    require(refusal == "422", refusal)
    assert (payment, mesh.runs("order-8")) == ("200", 1)


KEEPS_ALIVE = """
import concurrent.futures, grpc, sys
export = grpc.unary_stream_rpc_method_handler(lambda request, context: iter([bytes(65536)] * 100))
server = grpc.server(concurrent.futures.ThreadPoolExecutor(), [grpc.method_handlers_generic_handler("Payments", {"Export": export})],
                     options=[("grpc.keepalive_time_ms", 1000), ("grpc.keepalive_timeout_ms", 4000), ("grpc.http2.max_pings_without_data", 0)])
server.add_insecure_port("0.0.0.0:" + sys.argv[1])
server.start()
server.wait_for_termination()
"""
PAUSES = """
const session = require('http2').connect(process.argv[2]);
const call = session.request({':method': 'POST', ':path': '/Payments/Export', 'content-type': 'application/grpc', te: 'trailers'});
let size = 0, status;
call.on('trailers', trailers => status = trailers['grpc-status']).on('error', () => status = 'reset')
  .on('close', () => { console.log(`${status} ${size}`); session.close(); }).end(Buffer.alloc(5));
setTimeout(() => call.on('data', part => size += part.length), 8000);
"""


def test_a_servers_keepalive_is_answered_while_the_client_pauses():
    Path("server.py").write_text(KEEPS_ALIVE)
    http2_mesh(f"{sys.executable} server.py")
    assert node(PAUSES) == "0 6554100"
