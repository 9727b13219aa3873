"""Neither a restart nor a drain cuts a request that holds a claim."""
import json
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from rig.application import pay
from rig.client import tally
from rig.mesh import Mesh, Service
from rig.network import SERVICE
from rig.payers import Payers
from rig.shell import now, require, sh, until

SHORT = "[gateway]\ndrain_s = 1\napplication_timeout_s = 3\n"
HTTP2_PAYERS = """
const fs = require('fs'), seen = {connections: 0, goaways: 0, failed: 0};
async function keepPaying() {
  let session;
  while (!fs.existsSync('stop')) {
    if (!session || session.closed || session.destroyed)
      session = require('http2').connect(process.argv[2], () => seen.connections++).on('error', () => {}).once('goaway', () => seen.goaways++);
    const paid = await new Promise(done => session.request({':method': 'POST', ':path': '/pay'}).on('error', () => done(false))
      .on('response', head => done(head[':status'] == 200)).resume().end('amount=500'));
    seen.failed += !paid;
    fs.writeFileSync('paying', '');
    await new Promise(done => setTimeout(done, 50));
  }
}
Promise.all([...Array(5)].map(keepPaying)).then(() => { console.log(JSON.stringify(seen)); process.exit(); });
"""
threads = ThreadPoolExecutor()


def payouts(content_type, goes_on):
    """A `handle` whose /batch reports a payout twice a second, while goes_on(seconds so far)."""
    def handle(request):
        if request.path != "/batch":
            return pay(request)
        request.read_body()
        request.answer(200, None, {"Content-Type": content_type})
        began = now()
        while goes_on(now() - began):
            request.chunk(b"\0\0\0\0\4paid")
            time.sleep(0.5)
        request.chunk(b"\x80\0\0\0\x0fgrpc-status:0\r\n")
        request.chunk(b"")
    return handle


def await_shut_door(mesh):
    require(until(lambda: "taking no new connections" in mesh.log("a1"), 30, 0.01), "the door stayed open")


@pytest.mark.parametrize("seconds_each, labels", [(3, {"200"}), (12, {"200", "503 gateway_busy", "refused"})], ids=["3_s", "12_s"])
def test_a_restart_among_slow_payments_ends_within_a_minute_and_loses_no_outcome(seconds_each, labels):
    mesh = Mesh().up()
    with Payers([mesh.client_of("a1") for _ in range(12)], seconds_each) as payers:
        time.sleep(3)
        threads.submit(mesh.must, "restart a1").result(60)
    assert set(tally(payers.answers.values())) <= labels and payers.are_all_replayed(mesh)
    assert not any(mesh.runs(key) for key, answer in payers.answers.items() if answer.status != 200)
    assert mesh.json("ledger lost")["lost"] == []


@pytest.mark.parametrize("content_type, how", [("application/grpc-web+proto", "restart"), ("text/event-stream", "drain")], ids=["restart", "drain"])
def test_a_keyed_stream_that_outlasts_the_timeout_is_waited_for(content_type, how):
    mesh = Mesh(extra=SHORT).up()
    mesh.handle_with(payouts(content_type, lambda seconds: seconds < 14))
    first = threads.submit(mesh.ask, "/batch", "batch")
    require(until(lambda: mesh.runs("batch"), 10), "the batch did not begin")
    mesh.must("restart a1") if how == "restart" else mesh.restart("a1")
    repeat = mesh.await_service().ask("/batch", "batch")
    assert (first.result().label, repeat.label, repeat.body, mesh.runs("batch")) == ("200", "200 replay", first.result().body, 1)


def test_a_keyed_stream_that_begins_during_a_drain_is_waited_for():
    mesh = Mesh(extra="[gateway]\ndrain_s = 4\napplication_timeout_s = 3\n").up()
    mesh.handle_with(payouts("text/event-stream", lambda seconds: seconds < 16))
    idle = mesh.client_of("a1")
    mesh.processes["a1"].terminate()
    time.sleep(1)
    assert mesh.ask("/batch", "batch").label == "200"
    assert idle.was_closed() and mesh.processes["a1"].wait(30) == 0


def test_a_restart_that_would_cut_a_claim_fails_and_names_it():
    mesh, released = Mesh(extra=SHORT).up(), []
    client, before = mesh.client_of("a1"), mesh.workers("a1")
    mesh.handle_with(payouts("text/event-stream", lambda seconds: seconds < 13))
    threads.submit(mesh.ask, "/batch", "early")
    require(until(lambda: mesh.runs("early"), 10), "the batch did not begin")
    restart = threads.submit(mesh.ctl, "restart a1")
    await_shut_door(mesh)
    mesh.handle_with(payouts("text/event-stream", lambda _: not released))
    late = threads.submit(client.ask, "/batch", "late")

    code, said = restart.result(60)
    assert code != 0 and 'the request with the key "late" has not ended' in said
    assert mesh.await_service().workers("a1") == before
    released.append(True)
    assert (late.result().label, mesh.ask("/batch", "late").label) == ("200", "200 replay")


def test_a_download_that_begins_as_the_door_shuts_is_waited_for_while_others_are_served():
    mesh = Mesh().up()
    mesh.handle_with(payouts("text/csv", lambda seconds: seconds < 12))
    client = mesh.client_of("a1")
    with Payers([mesh.client_of("a1")]) as payers:
        restart = threads.submit(mesh.must, "restart a1")
        await_shut_door(mesh)
        assert client.ask("/batch", method="GET").label == "200"
        restart.result(30)
    assert set(tally(payers.answers.values())) == {"200"} and len(payers.answers) > 50


def test_a_restart_keeps_http2_connections_beside_a_slow_payment():
    mesh = Mesh(services=[Service(port=443, tls="tls")], extra="[gateway.service.payments]\nhttp2 = true\nexpect_continue = true\n").up()
    Path("payers.js").write_text(HTTP2_PAYERS)
    payers = threads.submit(sh, f"NODE_EXTRA_CA_CERTS=tls.pem timeout 90 node payers.js https://{SERVICE}", "client")
    require(until(Path("paying").exists, 20), "the clients did not start")
    slow = threads.submit(mesh.ask, "/pay?delay=6", "slow")
    require(until(lambda: mesh.runs("slow"), 10), "the slow payment did not begin")
    mesh.must("restart a1")
    Path("stop").touch()
    assert slow.result().label == "200" and json.loads(payers.result()) == {"connections": 5, "goaways": 0, "failed": 0}
