"""Real servers close their idle connections while payments are on their way."""
import itertools
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from rig.client import Pool, tally
from rig.mesh import Mesh
from rig.network import spread
from rig.shell import paced, require, sh, spawn, until
from test_application_deploys import logged, start_nginx
from test_unread_bodies import NODE, ONE_WORKER, SOUND_SERVERS, post_until, reuses, trial_result

CLOSING_NODE = """
const server = require('http').createServer((request, answer) => request.resume().on('end', () => {
  require('fs').appendFileSync('ran', (request.headers['idempotency-key'] ?? '-') + '\\n');
  answer.end('paid');
})).listen(8080);
process.on('SIGHUP', () => server.closeIdleConnections());
"""


@pytest.mark.parametrize("kind", ["nginx", "node"])
def test_a_server_that_closes_idle_connections_under_load_strands_no_payment(kind):
    mesh = Mesh(own_applications=True, extra=ONE_WORKER)
    Path("server.js").write_text(CLOSING_NODE)
    server = start_nginx("server { listen 8080; return 200 paid; }") if kind == "nginx" else spawn("node", "node server.js", "app-a")
    spread(["app-a"], 0.2)
    mesh.up()
    pool = Pool()
    with ThreadPoolExecutor() as thread:
        # Without a body, so that reuse waits for no trial.
        answers = thread.submit(paced, 50, 8, lambda n: pool.ask("/capture", f"pay-{n}", b""))
        for _ in range(6):
            time.sleep(1.2)
            server.send_signal(signal.SIGHUP)
    assert tally(answers.result()) == {"200": 400}
    assert until(lambda: sorted(line[0] for line in logged()) == sorted(f"pay-{n}" for n in range(400)), 5)


@pytest.mark.parametrize("kind", ["haproxy", "waitress", "aiohttp"])
def test_a_server_takes_payments_whose_first_byte_comes_ahead(kind):
    mesh = Mesh(own_applications=True, extra=ONE_WORKER)
    command, text = SOUND_SERVERS[kind]
    Path(command.split()[-1]).write_text(text)
    Path("behind.js").write_text(NODE % 8081)
    spawn("behind", "node behind.js", "app-a")
    spawn(kind, command, "app-a")
    mesh.up()
    require(post_until(mesh, lambda: mesh.ask().status == 200 and trial_result(mesh) == "passed" and reuses(mesh)), "no connection is reused")
    client = mesh.client()
    assert tally([client.ask(key=f"pay-{n}") for n in range(50)]) == {"200": 50}


def test_a_connection_that_was_opened_during_a_stall_does_not_keep_payments_waiting():
    mesh = Mesh(own_applications=True, extra=ONE_WORKER)
    start_nginx("server { listen 8080; return 200 '$connection $connection_requests'; }")
    carrier = spread(["app-a"], 0.001)
    mesh.up()
    client, keys = mesh.client(), itertools.count()

    def is_reused(answer):
        return answer.status == 200 and int(answer.body.split()[1]) > 1

    def pays_on_a_stalled_connection_without_waiting():
        require(until(lambda: not sh("ss -Htn state established sport = :8080", "app-a").strip(), 60), "one is still open")
        carrier.send_signal(signal.SIGSTOP)
        waking = threading.Timer(0.6, carrier.send_signal, [signal.SIGCONT])
        waking.start()
        stalled = client.ask("/", method="GET", timeout=60)
        waking.join()
        paid = client.ask(key=f"pay-{next(keys)}", body=b"", timeout=60)
        is_same = stalled.status == paid.status == 200 and stalled.body.split()[0] == paid.body.split()[0]
        return is_same and stalled.took > 0.5 > paid.took
    require(until(lambda: is_reused(client.ask("/", method="GET", timeout=60)), 60, 0.25), "no connection is reused")
    assert until(pays_on_a_stalled_connection_without_waiting, 90)
