"""A leader that wakes from a pause must not answer from the rules that it had."""
import signal
import threading

from rig.mesh import Mesh
from rig.shell import require, run, together, until


def call(mesh, controller, words):
    return run(f"cd profiles/admin; curl -sf -m 8 --cacert ca.pem --cert node.pem --key node.key https://{mesh.address[controller]}:7443{words}")


def stale_backups_after_a_pause(mesh, address):
    mesh.await_ready()
    leader = until(mesh.leader, 20)
    other = next(name for name in mesh.controllers if name != leader)
    mesh.signal_all(leader, signal.SIGSTOP)
    change = f"/v1/rules/changes?wait=true --data-binary 'drop {address}'"
    require(until(lambda: '"acknowledged":true' in call(mesh, other, change).text, 40), "no rule is acknowledged")
    threading.Timer(0.4, mesh.signal_all, (leader, signal.SIGCONT)).start()
    backups = together(lambda _: call(mesh, leader, "/v1/rules/backup"), range(3))
    return [text for code, text in backups if code == 0 and address not in text]


def test_a_backup_from_a_woken_leader_has_every_acknowledged_rule():
    mesh = Mesh(controllers=3).up()
    stale = next(filter(None, (stale_backups_after_a_pause(mesh, f"11.0.0.{n}/32") for n in range(1, 11))), [])
    assert not stale
    assert until(lambda: "11.0.0.10" in call(mesh, mesh.controllers[0], "/v1/rules/backup").text, 40)
