"""Whether a claim counts as running or lost, as the shards that own claims come and go."""
import os
import signal
import threading

from rig.application import pay
from rig.client import tally
from rig.mesh import Mesh
from rig.shell import background, require, together, until

KEYS = [f"pay-{n}" for n in range(40)]


def mesh_of_shards(extra=""):
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}, extra=extra)
    mesh.shards = 3
    return mesh.up()


def kill_a_shard(mesh):
    shards = mesh.workers("a1")
    require(len(shards) == 3, shards)
    os.kill(max(shards), signal.SIGKILL)
    require(until(lambda: set(mesh.workers("a1")) - set(shards), 20), "it was not replaced")
    mesh.await_ready()


def hold_payments(mesh):
    """Each key runs through a1, on a connection of its own, until the event is set. Answers appear in the dict."""
    clients, release, answers = [mesh.client_of("a1") for _ in KEYS], threading.Event(), {}
    mesh.handle_with(lambda request: (request.key in KEYS and mesh.runs(request.key) == 1 and release.wait(), pay(request)))
    for client, key in zip(clients, KEYS):
        background(lambda client, key: answers.update({key: client.ask(key=key, timeout=90)}), client, key)
    require(until(lambda: all(map(mesh.runs, KEYS)), 20), "the payments did not arrive")
    return release, answers


def retry(mesh, gateway, keys=KEYS):
    return together(lambda key: mesh.client_of(gateway).ask_once(key=key), keys)


def try_to_free(mesh):
    return together(lambda key: mesh.ctl(f"ledger resolve {key} not-run"), KEYS)


def lost(mesh):
    return {entry["key"] for entry in mesh.json("ledger lost")["lost"]}


def test_no_payment_is_repeated_or_freed_while_any_shard_runs_it():
    mesh = mesh_of_shards("[gateway.service.payments]\nrepeat_lost = true\n")
    kill_a_shard(mesh)
    release, answers = hold_payments(mesh)
    for gateway in ("a1", "b1"):
        assert tally(retry(mesh, gateway)) == {"409 key_running": len(KEYS)}
    assert lost(mesh) == set()
    assert all("still running at a1" in result.text for result in try_to_free(mesh))
    release.set()
    assert until(lambda: tally(list(answers.values())) == {"200": len(KEYS)}, 20)
    assert tally(retry(mesh, "c1")) == {"200 replay": len(KEYS)}
    assert all(mesh.runs(key) == 1 for key in KEYS)


def test_a_dead_shard_loses_its_own_payments_and_no_others():
    mesh = mesh_of_shards()
    release, answers = hold_payments(mesh)
    kill_a_shard(mesh)
    require(until(lambda: lost(mesh), 10), "nothing is lost")
    dead = lost(mesh)
    live = set(KEYS) - dead
    for gateway in ("a1", "b1"):
        assert tally(retry(mesh, gateway, dead)) == {"409 key_outcome_lost": len(dead)}
        assert tally(retry(mesh, gateway, live)) == {"409 key_running": len(live)}
    assert {key for key, result in zip(KEYS, try_to_free(mesh)) if result.code == 0} == dead
    release.set()
    assert until(lambda: {key for key, answer in list(answers.items()) if answer.status == 200} == live, 20)
    assert tally(retry(mesh, "c1")) == {"200": len(dead), "200 replay": len(live)}


def test_the_shards_of_a_silent_gateway_may_yet_send_until_it_has_started_again():
    mesh = mesh_of_shards()
    hold_payments(mesh)
    mesh.kill("a1")
    require(until(lambda: lost(mesh) == set(KEYS), 40), "they are not all lost")
    assert all("--stopped a1" in result.text for result in try_to_free(mesh))
    mesh.start("a1")
    mesh.await_ready()
    assert all(result.code == 0 for result in try_to_free(mesh))
