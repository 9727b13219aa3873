"""Unmodified clients of HTTP/2 and gRPC. tests/proxy/http2_test.cpp has the frames."""
import collections
import os
import queue
import re
import sys
import time
from pathlib import Path

import grpc
import pytest

from http2_clients.payments_grpc import channel_to
from rig.application import Request, pay
from rig.mesh import Mesh, Service
from rig.network import SERVICE, drop, link, stop_dropping
from rig.open_bug import excused_if
from rig.shell import inside, require, sh, spawn, until

CLIENTS = Path(__file__).with_name("http2_clients")
ORIGIN, RPC = f"https://{SERVICE}", f"{SERVICE}:8443"
SETTINGS = """[gateway.service.payments]
http2 = true
expect_continue = true
count_on_ack = {count_on_ack}
[gateway.service.rpc]
http2 = true
application_http2 = true
"""
THREE = {"a": ["a1"], "b": ["b1"], "c": ["c1"]}


def start(origins=None, count_on_ack=False, **settings):
    """Payments go to the rig's HTTP/1.1 application. `mesh.versions` has the Via of each."""
    mesh = Mesh(origins, services=[Service(port=443, tls="tls"), Service("rpc", 8443, (8081,), "tls")],
                extra=SETTINGS.format(count_on_ack=str(count_on_ack).lower()), own_applications=True, **settings)
    mesh.versions, mesh.rpc_servers = collections.Counter(), {}
    for origin in mesh.origins:
        mesh.start_application(origin)
        mesh.rpc_servers[origin] = spawn("rpc", f"{sys.executable} {CLIENTS}/payments_grpc.py serve", f"app-{origin}")

    def handle(request):
        if request.path == "/page":
            return request.answer(200, (CLIENTS / "pay.html").read_bytes(), {"Content-Type": "text/html"})
        if request.key:
            mesh.versions[request.headers["Via"]] += 1
        pay(request)
    mesh.handle_with(handle)
    mesh.up()
    require(until(lambda: all(mesh.local(name)["proxy"]["healthy_applications"] == 2 for name in mesh.gateways()), 30), "no gRPC server")
    return mesh


def rpc_runs():
    return collections.Counter(Path("ran").read_text().split())


@pytest.fixture
def channel(machine):
    """Makes a channel on the clients' host. gRPC's threads take the namespace of the one that starts them."""
    def make():
        with inside("client"):
            made = channel_to(RPC)
            grpc.channel_ready_future(made).result(30)
        return made
    return make


def failure_of(call):
    with pytest.raises(grpc.RpcError) as caught:
        call()
    return caught.value


class Payers:
    """Real clients that keep paying, each payment once and with a key of its own."""

    def __init__(self):
        Path("curl.conf").write_text("next\n".join(
            f'url = {ORIGIN}/pay?delay=0.03\ncacert = tls.pem\ndata = amount=500\nheader = "Idempotency-Key: curl-{n}"\n'
            f'silent\noutput = /dev/null\nwrite-out = "%{{stderr}}paid curl-{n} %{{http_code}}\\n"\n' for n in range(3000)))
        sh("keytool -importcert -noprompt -file tls.pem -keystore trusted.jks -storepass trusted")
        key = sh("openssl x509 -in tls.pem -pubkey -noout | openssl pkey -pubin -outform der | openssl dgst -sha256 -binary | base64")
        commands = {
            "curl": "curl --rate 10/s --config curl.conf",
            "chromium": f"env HOME={os.getcwd()} TMPDIR=/run chromium --headless --no-sandbox --disable-gpu --disable-quic --no-first-run "
                        "--disable-background-networking --disable-component-update --disable-sync --no-proxy-server --user-data-dir=browser "
                        f"--enable-logging=stderr --ignore-certificate-errors-spki-list={key} {ORIGIN}/page",
            "node": f"env NODE_EXTRA_CA_CERTS=tls.pem node {CLIENTS}/pay.js {ORIGIN}",
            "java": f"java -Djavax.net.ssl.trustStore=trusted.jks -Djavax.net.ssl.trustStorePassword=trusted {CLIENTS}/Pay.java {ORIGIN}",
            "grpc": f"{sys.executable} {CLIENTS}/payments_grpc.py pay {RPC}"}
        self.names = list(commands)
        for name, command in commands.items():
            spawn(name, command, "client")
        require(self.go_on(), "a client did not start")

    def results(self, name):
        return dict(re.findall(r'paid (\S+) ([^"\n]+)["\n]', Path(f"{name}.log").read_text(errors="replace")))

    def go_on(self):
        """Whether each makes 20 more payments."""
        before = {name: len(self.results(name)) for name in self.names}
        return until(lambda: all(len(self.results(name)) >= count + 20 for name, count in before.items()), 90, 0.3)

    def check(self, mesh, goaways=0):
        """Java 17 fails the requests that are open at any GOAWAY, and has four payers."""
        results = {key: status for name in self.names for key, status in self.results(name).items()}
        failures = {key: status for key, status in results.items() if status != "200"}
        is_java = all(key.startswith("java") and status.endswith("GOAWAY received") for key, status in failures.items())
        with excused_if(is_java and len(failures) <= 4 * goaways):
            assert not failures
        runs = collections.Counter(receipt.key for receipt in mesh.receipts) + rpc_runs()
        assert {runs[key] for key in results.keys() - failures} == {1} and all(runs[key] <= 1 for key in failures)
        assert list(mesh.versions) == ["2 seawall"]


def connections():
    return set(sh(f"ss -Htn state established dst {SERVICE} | awk '{{print $3}}'", "client").split())


@pytest.mark.slow
@pytest.mark.both_tcps
def test_real_clients_keep_their_connections_through_a_sites_death_and_a_gateways_restart(channel):
    mesh = start(sites={"s1": [link(1, prefer=200)], "s2": [link(2)]})
    require(until(lambda: len(mesh.router.routes()) == 2, 30), "a site did not announce")
    payers, rpc, sent = Payers(), channel(), queue.Queue()
    echoes = rpc.stream_stream("/Payments/Echo")(iter(sent.get, None))
    sent.put(b"before")
    require(next(echoes) == b"before", "no echo")
    before = connections()

    mesh.kill("s1")
    sent.put(b"during")
    assert next(echoes) == b"during" and payers.go_on()
    sent.put(None)
    assert list(echoes) == [] and before <= connections()
    mesh.must("restart a1")
    assert payers.go_on()
    payers.check(mesh)
    assert before <= connections()


@pytest.mark.slow
@pytest.mark.open_bug("Java 17 fails the requests that it has open at a GOAWAY")
def test_real_clients_leave_a_draining_gateway():
    mesh = start({"a": ["a1", "a2"], "b": ["b1"]})
    payers = Payers()
    for name in mesh.gateways():
        mesh.restart(name)
        mesh.await_ready()
        assert payers.go_on()
    payers.check(mesh, goaways=len(mesh.gateways()))


def test_init_says_what_http2_needs():
    mesh = Mesh(services=[Service(port=443, tls="tls")], extra="[gateway.service.payments]\nhttp2 = true\n")
    for setting in ("", "count_on_ack = true\n"):
        mesh.extra += setting
        code, text = mesh.try_init()
        assert code != 0 and "needs application_http2 or expect_continue" in text
    mesh.services, mesh.extra = [Service()], mesh.extra + "expect_continue = true\n"
    code, text = mesh.try_init()
    assert code != 0 and "certificate" in text


def test_a_key_used_over_one_version_replays_over_the_other():
    mesh = start()

    def ask(version, key):
        return sh(f"curl -s --{version} --cacert tls.pem -H 'Idempotency-Key: {key}' -H 'Authorization: Bearer 1' -b 'a=1; b=2' "
                  f"-d amount=500 -w '%{{http_version}} %header{{idempotent-replayed}}' {ORIGIN}/pay", "client").split("\n")
    for first, second, key in (("http2", "http1.1", "one"), ("http1.1", "http2", "two")):
        (body, version), (repeated, said) = ask(first, key), ask(second, key)
        assert (version, said, repeated, mesh.runs(key)) == (first[4:], f"{second[4:]} true", body, 1)


@pytest.mark.parametrize("way", ["at_home", "by_detour"])
def test_slow_requests_of_one_connection_run_side_by_side_and_in_order(way):
    mesh = start(THREE if way == "by_detour" else None)
    script = """const session = require('http2').connect(process.argv[2]), fs = require('fs');
        const ask = (path, key) => new Promise(done => session.request({':method': 'POST', ':path': path, 'idempotency-key': key})
            .on('response', headers => done(headers[':status'])).resume().end('x'));
        (async () => {
          await ask('/pay', 'first');
          while (!fs.existsSync('go')) await new Promise(done => setTimeout(done, 50));
          console.log('got', ...new Set(await Promise.all([...Array(40).keys()].map(n => ask('/pay?delay=4', `k${n}`)))));
          session.close();
        })()"""
    heads, say_continue = [], Request.handle_expect_100
    Request.handle_expect_100 = lambda request: heads.append(request.headers["Idempotency-Key"]) or say_continue(request)
    Path("burst.js").write_text(script)
    node = spawn("node", f"env NODE_EXTRA_CA_CERTS=tls.pem node burst.js {ORIGIN}", "client")
    home = require(until(lambda: [receipt.origin for receipt in mesh.receipts if receipt.key == "first"], 30), "no request")[0]
    if way == "by_detour":
        time.sleep(0.5)
        mesh.application(home).stop()
        require(until(lambda: mesh.local(f"{home}1")["proxy"]["healthy_applications"] == 1, 20), "it stayed healthy")
    Path("go").touch()
    node.wait(60)
    assert Path("node.log").read_text() == "got 200\n"
    receipts = [receipt for receipt in mesh.receipts if (receipt.key or "").startswith("k")]
    assert sorted(receipt.key for receipt in receipts) == sorted(f"k{n}" for n in range(40))
    assert receipts[-1].time - receipts[0].time < 4 and (home in {receipt.origin for receipt in receipts}) == (way == "at_home")
    assert [key for key in heads if key][1:] == [f"k{n}" for n in range(40)]


PAIR = """const session = require('http2').connect(process.argv[2]), [size, ending] = process.argv.slice(3);
    const open = key => session.request({':method': 'POST', ':path': '/pay', 'idempotency-key': key})
        .on('response', head => console.log(key, head[':status'])).resume();
    const closed = stream => new Promise(done => stream.on('close', done));
    (async () => {
      if (ending) {
        await closed(open('first').end());
        while (!require('fs').existsSync('go')) await new Promise(done => setTimeout(done, 50));
      }
      const upload = open('upload'), uploaded = closed(upload);
      upload[ending === 'late' ? 'write' : 'end'](Buffer.alloc(+size));
      await closed(open('next').end(Buffer.alloc(10)));
      upload.end();
      await uploaded;
      session.close();
    })()"""


def send_pair(*arguments):
    Path("pair.js").write_text(PAIR)
    return spawn("node", f"env NODE_EXTRA_CA_CERTS=tls.pem node pair.js {ORIGIN} {' '.join(map(str, arguments))}", "client")


def stop_home(mesh):
    """Stops the application that got the first request, so that the connection's later ones take a detour."""
    home = require(until(lambda: [receipt.origin for receipt in mesh.receipts if receipt.key == "first"], 30), "no request")[0]
    time.sleep(0.5)
    mesh.application(home).stop()
    require(until(lambda: mesh.local(f"{home}1")["proxy"]["healthy_applications"] == 1, 20), "it stayed healthy")


@pytest.mark.parametrize("size, count_on_ack, way", [
    (100_000, False, "at_home"), (300_000, False, "at_home"), (300_000, True, "at_home"), (300_000, False, "by_detour")])
def test_no_stream_overtakes_an_upload_whose_packets_are_lost(size, count_on_ack, way):
    mesh = start(THREE if way == "by_detour" else None, count_on_ack)
    if way == "by_detour":
        node = send_pair(size, "at_once")
        stop_home(mesh)
    for origin in mesh.origins:
        drop(f"app-{origin}", "tcp dport 8080 meta length > 1000")
    if way == "at_home":
        node = send_pair(size)
    Path("go").touch()
    until(lambda: mesh.runs("next"), 4)
    for origin in mesh.origins:
        stop_dropping(f"app-{origin}")
    node.wait(60)
    assert [receipt.key for receipt in mesh.receipts if receipt.key not in (None, "first")] in (["upload", "next"], ["upload"])


@pytest.mark.parametrize("count_on_ack, way", [(False, "at_home"), (True, "at_home"), (True, "by_detour")])
def test_a_stream_runs_behind_the_head_of_an_upload_that_has_paused(count_on_ack, way):
    mesh = start(THREE if way == "by_detour" else None, count_on_ack)
    node = send_pair(300_000, "late")
    if way == "by_detour":
        stop_home(mesh)
    Path("go").touch()
    node.wait(60)
    assert Path("node.log").read_text() == "first 200\nnext 200\nupload 200\n"
    assert [receipt.key for receipt in mesh.receipts if receipt.key] == ["first", "upload", "next"]


@pytest.mark.parametrize("count_on_ack", [False, True])
def test_streams_stay_in_order_at_a_server_that_is_late_to_read_one(count_on_ack):
    mesh, parse = start(count_on_ack=count_on_ack), Request.parse_request

    def parse_late(request):
        if b"upload" in request.rfile.peek():
            until(lambda: mesh.runs("next"), 3)
        return parse(request)
    Request.parse_request = parse_late
    send_pair(100).wait(60)
    keys = [receipt.key for receipt in mesh.receipts if receipt.key]
    assert keys in (["upload", "next"], ["upload"])


def test_a_call_waits_for_the_head_of_a_grpc_stream_and_not_for_its_end(channel):
    start()
    rpc, sent = channel(), queue.Queue()
    call, add_up = rpc.unary_unary("/Payments/Pay"), rpc.stream_unary("/Payments/Sum")
    for _ in range(10):  # a server ends a connection that has too many PINGs
        total = add_up.future(iter(sent.get, None))
        sent.put(b"abc")
        time.sleep(0.1)
        assert call(b"1", timeout=20) == b"paid 1"
        sent.put(None)
        assert total.result(20) == b"3"

    drop("app-a", "tcp dport 8081 meta length > 1000")
    total = add_up.future(iter(sent.get, None), metadata=[("padding", "~" * 3000)])
    time.sleep(0.1)
    assert ("seawall-status", "out_of_turn") in failure_of(lambda: call(b"1", timeout=20)).trailing_metadata()
    stop_dropping("app-a")
    sent.put(None)
    assert (total.result(30), rpc_runs()["-"]) == (b"0", 10)


@pytest.mark.parametrize("way", ["at_home", "by_detour"])
def test_grpc_calls_of_every_kind(way, channel):
    mesh = start(THREE if way == "by_detour" else None)
    rpc = channel()
    call = rpc.unary_unary("/Payments/Pay")
    if way == "by_detour":
        call(b"1")
        home = next(name for name in mesh.gateways() if "8081" in sh("ss -Htn state established", name))
        mesh.rpc_servers[home[0]].kill()
        require(until(lambda: mesh.local(home)["proxy"]["healthy_applications"] == 1, 20), "it stayed healthy")

    key = [("idempotency-key", "pay"), ("authorization", "Bearer 1")]
    (answer, first), (repeated, second) = (call.with_call(b"500", metadata=key, timeout=timeout) for timeout in (20, 30))
    assert (answer, repeated, rpc_runs()["pay"]) == (b"paid 500", b"paid 500", 1)
    assert first.trailing_metadata() == second.trailing_metadata() and ("idempotent-replayed", "true") in second.initial_metadata()
    assert failure_of(lambda: call(b"600", metadata=key)).code() == grpc.StatusCode.INVALID_ARGUMENT
    for _ in range(2):
        declined = failure_of(lambda: call(b"too much", metadata=[("idempotency-key", "big")]))
        assert (declined.code(), declined.details(), rpc_runs()["big"]) == (grpc.StatusCode.FAILED_PRECONDITION, "declined", 1)
    expired, renewed = ([("idempotency-key", "token"), ("authorization", token)] for token in ("expired", "renewed"))
    assert failure_of(lambda: call(b"500", metadata=expired)).code() == grpc.StatusCode.UNAUTHENTICATED
    assert call(b"500", metadata=renewed) == b"paid 500"

    assert 40 < int(call(b"deadline", timeout=60)) <= 60
    late = [("idempotency-key", "late")]
    assert failure_of(lambda: call(b"slowly", metadata=late, timeout=1)).code() == grpc.StatusCode.DEADLINE_EXCEEDED

    address = mesh.address["app-a"]
    answer, leak = call.with_call(f"leak {address}".encode())
    assert address not in str([answer, leak.initial_metadata(), leak.trailing_metadata()]) and "by" in dict(leak.trailing_metadata())

    assert list(rpc.unary_stream("/Payments/Ticks")(b"20")) == [b"%d" % n for n in range(20)]
    assert rpc.stream_unary("/Payments/Sum")(bytes(1000) for _ in range(3000)) == b"3000000"
    sent = queue.Queue()
    echoes = rpc.stream_stream("/Payments/Echo")(iter(sent.get, None))
    for message in (b"a", b"", b"bc" * 500_000, b"d"):
        sent.put(message)
        assert next(echoes) == message
        assert call(b"1") == b"paid 1"
    sent.put(None)
    assert list(echoes) == [] and echoes.code() == grpc.StatusCode.OK

    os.remove("cancelled")
    endless = rpc.unary_stream("/Payments/Ticks")(b"100000")
    next(endless)
    endless.cancel()
    assert until(lambda: os.path.exists("cancelled"), 10)
    time.sleep(2)
    assert (call(b"slowly", metadata=late, timeout=10), rpc_runs()["late"]) == (b"paid slowly", 1)


@pytest.mark.open_bug("a restart resets a gRPC stream that has no key and is over 5 s old")
def test_a_restart_ends_an_open_grpc_stream_and_keeps_its_channel(channel):
    mesh, sent = start(), queue.Queue()
    rpc = channel()
    echoes = rpc.stream_stream("/Payments/Echo")(iter(sent.get, None))
    sent.put(b"a")
    require(next(echoes) == b"a", "no echo")
    before = connections()
    time.sleep(5)
    mesh.must("restart a1")
    sent.put(b"b")
    try:
        outcome = next(echoes)
    except grpc.RpcError as error:
        outcome = error.code()
    with excused_if(outcome == grpc.StatusCode.INTERNAL):
        assert outcome == b"b"
    assert rpc.unary_unary("/Payments/Pay")(b"1", timeout=30) == b"paid 1" and connections() == before


def test_a_restart_waits_for_a_keyed_call_whose_metadata_has_come(channel):
    mesh, key = start(), [("idempotency-key", "pay")]
    rpc = channel()
    call = rpc.unary_unary("/Payments/Pay")
    first = call.future(b"in steps", metadata=key, timeout=60)
    first.initial_metadata()
    mesh.must("restart a1")
    assert (first.result(), call(b"in steps", metadata=key, timeout=60), rpc_runs()["pay"]) == (b"paid in steps",) * 2 + (1,)


@pytest.mark.parametrize("kind", ["resets", "continuations", "pings", "settings", "windows"])
def test_clean_clients_stay_on_time_beside_a_flood_of_frames(kind):
    mesh, seconds = start(), 8
    flooder = spawn("flood", f"{sys.executable} {CLIENTS}/flood.py {SERVICE} {kind}", "client")
    Path("body").write_text("amount=500")
    sh(f"h2load -c 20 -m 4 --rps 5 -n {100 * seconds} -d body --log-file clean {ORIGIN}/pay", "client")
    require(flooder.poll() is None, "the flood ended")
    results = [line.split()[1:] for line in Path("clean").read_text().splitlines()]
    assert sum(status == "200" and int(microseconds) < 1e6 for status, microseconds in results) >= 99 * seconds
    assert until(lambda: mesh.metrics("a1")['proxy_ended_connections_total{reason="flooding"}'] > 0, 30)
