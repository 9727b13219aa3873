"""The cap still counts what lies unread at a server that its name no longer lists."""
import signal
import time
from pathlib import Path

from rig.client import Pool, tally
from rig.mesh import Mesh
from rig.shell import paced, require, sh, spawn, together, until

OTHER = "10.0.0.200"
SERVER = """
require('http').createServer((request, answer) => {
  require('fs').appendFileSync('read', Date.now() + '\\n');
  request.on('error', () => {}).on('end', () => answer.end('ok')).resume();
}).listen(8080, process.argv[2], 4096);
"""


def test_the_cap_holds_when_a_frozen_server_with_large_requests_leaves_dns():
    mesh = Mesh(cap=100, own_applications=True, extra="[gateway]\napplication_timeout_s = 3\n")
    first = mesh.address["app-a"]
    Path("hosts").write_text(f"{first} shop.internal\n")
    sh("echo 'hosts: files' > nsswitch.conf; for file in hosts nsswitch.conf; do mount --bind $file /etc/$file; done")
    sh(f"ip address add {OTHER}/24 dev back", "app-a")
    mesh.edit = lambda text: text.replace(f"{first}:", "shop.internal:")
    Path("server.js").write_text(SERVER)
    frozen, _ = (spawn("node", f"node server.js {address}", "app-a") for address in (first, OTHER))
    mesh.up()
    time.sleep(2)
    frozen.send_signal(signal.SIGSTOP)
    stuck = tally(together(lambda _: mesh.ask(body=b"a" * 200_000), range(60)))
    require(stuck.get("504 application_timeout", 0) >= 30, stuck)
    Path("hosts").write_text(f"{OTHER} shop.internal\n")
    require(until(lambda: mesh.ask().status == 200, 20, 0.5), "the name was not followed")
    pools = [Pool() for _ in range(30)]

    def pay(n):
        if n == 5 * 85:
            frozen.send_signal(signal.SIGCONT)
        pools[n % len(pools)].ask()
    paced(85, 8, pay)
    times = [int(line) for line in Path("read").read_text().split()]
    most = max(sum(start <= moment < start + 1000 for moment in times) for start in times)
    assert most <= 100
