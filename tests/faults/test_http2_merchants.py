"""A merchant's server has one connection of HTTP/2 where it would have a pool of HTTP/1.1."""
import json
from pathlib import Path

import pytest

from rig.mesh import Mesh, Service
from rig.network import SERVICE
from rig.shell import background, paced, sh, spawn, until

# Its payments fall due at random, whatever the answers are, and none is tried again.
MERCHANT = """
const [url, count, dueSeconds, seconds] = process.argv.slice(2), answers = [];
const finish = () => process.exit(console.log(JSON.stringify(answers)));
let session;
function pay() {
  if (!session || session.closed || session.destroyed) session = require('http2').connect(url).on('error', () => {});
  const sent = Date.now();
  session.request({':method': 'POST', ':path': '/pay'}).on('error', () => {}).on('response', fields => {
    if (answers.push([fields[':status'], (Date.now() - sent) / 1000]) == count) finish();
  }).resume().end('amount=500');
}
for (let n = 0; n < count; n++) setTimeout(pay, Math.random() * dueSeconds * 1000);
setTimeout(finish, seconds * 1000);
"""
POOL = """
const https = require('https'), agent = new https.Agent({keepAlive: true});
let refusals = 0;
setInterval(() => https.request(process.argv[2], {agent, method: 'POST'}, response => refusals += response.resume().statusCode == 503)
    .on('error', () => {}).end('amount=500'), 15);
setTimeout(() => process.exit(console.log(refusals)), 30000);
"""
BOT = """
let session;
function ask() {
  if (!session || session.closed || session.destroyed) session = require('http2').connect(process.argv[2]).on('error', () => {});
  session.request({':method': 'POST', ':path': '/pay'}).on('error', () => {}).on('close', ask).resume().end('amount=500');
}
for (let n = 0; n < process.argv[3]; n++) ask();
"""


def start(cap):
    return Mesh(services=[Service(port=443, tls="tls")], cap=cap, extra="[gateway.service.payments]\nhttp2 = true\nexpect_continue = true\n").up()


def pay(count, due_seconds, seconds):
    """The status and the wait of each answer that came in time."""
    Path("merchant.js").write_text(MERCHANT)
    return json.loads(sh(f"NODE_EXTRA_CA_CERTS=tls.pem node merchant.js https://{SERVICE} {count} {due_seconds} {seconds}", "client"))


def test_excess_streams_are_answered_or_refused_in_time():
    start(cap=10)
    answers = pay(100, 0, 60)
    longest = max(wait for _, wait in answers)
    print(f"{sum(status == 200 for status, _ in answers)} were served, and the longest wait was {longest} s")
    assert len(answers) == 100 and {status for status, _ in answers} <= {200, 503}
    assert longest < 4  # twice the promise, for a busy machine


def start_full(seconds=32):
    mesh = start(cap=20)
    background(paced, 22, seconds, lambda _: mesh.ask(timeout=3))
    return mesh


def bans(mesh):
    return [line for line in mesh.log("a1").splitlines() if "banning" in line]


@pytest.mark.slow
def test_a_merchant_whose_streams_find_the_mesh_full_is_not_banned():
    mesh = start_full()
    pay(2500, 30, 30)
    assert not bans(mesh)


@pytest.mark.slow
def test_a_merchant_whose_pool_finds_the_mesh_full_is_not_banned():
    mesh = start_full()
    Path("pool.js").write_text(POOL)
    refusals = int(sh(f"NODE_EXTRA_CA_CERTS=tls.pem node pool.js https://{SERVICE}/pay", "client"))
    assert refusals > 100 and not bans(mesh)


@pytest.mark.slow
@pytest.mark.parametrize("streams", [1, 2, 4])
def test_a_bot_that_answers_each_refusal_with_a_stream_is_banned(streams):
    mesh = start_full(120)
    Path("bot.js").write_text(BOT)
    spawn("bot", f"env NODE_EXTRA_CA_CERTS=tls.pem node bot.js https://{SERVICE} {streams}", "client")
    assert until(lambda: any("banning 198.51.100.7 " in line for line in bans(mesh)), 120)
