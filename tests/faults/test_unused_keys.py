"""An answer says that a key is unused only once the voters have stored that, and says nothing of earlier attempts without a majority."""
import itertools
import os
import signal
import time

from rig.application import pay
from rig.client import tally
from rig.mesh import Mesh
from rig.network import drop, stop_dropping
from rig.shell import background, require, together, until

ORIGINS = {"a": ["a1", "a2"], "b": ["b1", "b2"], "c": ["c1", "c2"]}


def cut_off(mesh, names):
    """Those gateways still reach each other, the site and their application."""
    others = ", ".join(mesh.address[name] for name in mesh.controllers + mesh.gateways() if name not in names)
    together(lambda name: (drop(name, f"ip daddr {{ {others} }}", "output"), drop(name, f"ip saddr {{ {others} }}")), names)


class Shoppers:
    """Each has one connection, sends every key once only, and obeys Retry-After. Together they exceed the caps."""

    def __init__(self, mesh, count):
        self.keys, self.answers, self.is_over = itertools.count(), {}, False
        self.clients = [mesh.client() for _ in range(count)]
        for client in self.clients:
            client.ask(timeout=3)
            time.sleep(0.025)
        for n, client in enumerate(self.clients):
            background(self.shop, client, n / count)
        require(until(lambda: "503 over_cap" in tally(list(self.answers.values())), 20), "the caps were not reached")

    def shop(self, client, delay):
        time.sleep(delay)
        while not self.is_over:
            key = f"order-{next(self.keys)}"
            self.answers[key] = answer = client.ask(key=key)
            time.sleep(int(answer.headers["Retry-After"] or 0) or 0.3)
        self.clients.remove(client)

    def stop(self):
        self.is_over = True
        require(until(lambda: not self.clients, 20), "a shopper hangs")
        return self.answers


def test_a_key_that_is_refused_for_the_cap_is_unused_although_its_origin_is_being_cut_off():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}, cap=20).up()
    elsewhere = mesh.client_of("b1")
    shoppers = Shoppers(mesh, 140)
    time.sleep(2)
    earlier = set(shoppers.answers)
    cut_off(mesh, ["a1"])
    time.sleep(1.5)
    refused = [key for key, answer in shoppers.stop().items() if answer.status == 503 and key not in earlier]
    require(refused and not any(map(mesh.runs, refused)), "none was refused, or a refused key ran")
    states = {key: mesh.local("b1", f"/v1/ledger/key?key={key}").get("state") for key in refused}
    assert {key: state for key, state in states.items() if state != "unused"} == {}
    assert until(lambda: elsewhere.ask(key=refused[0]).status == 200, 10, 1)


def test_a_declining_response_waits_until_its_key_is_free():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}).up()
    client = mesh.client_of("a1")

    def decline(request):
        if not request.key:
            return pay(request)
        request.read_body()
        if request.key == "cut":
            cut_off(mesh, ["a1"])
        request.answer(429, b"later", {"Seawall-Not-Run": "true"})
    with mesh.handling_with(decline):
        assert client.ask(key="calm").label == "429"
        assert client.ask(key="cut").label == "409 key_held"
    stop_dropping("a1")
    for key in ("calm", "cut"):
        assert until(lambda: mesh.ask(key=key).status == 200, 20, 0.5)


def test_a_new_key_gets_no_conflict_after_a_short_pause():
    mesh = Mesh(ORIGINS, cap=40).up()
    shoppers = Shoppers(mesh, 130)
    for names in (["a1"], ["b1", "c1"], mesh.gateways()) * 2:
        pids = [pid for name in names for pid in mesh.pids(name)]
        for number, seconds in ((signal.SIGSTOP, 1.2), (signal.SIGCONT, 2.5)):
            for pid in pids:
                os.kill(pid, number)
            time.sleep(seconds)
    assert not tally(answer for answer in shoppers.stop().values() if answer.status in (409, 422))


def test_the_retry_of_a_paid_key_is_not_told_that_nothing_ran():
    mesh, keys = Mesh(ORIGINS).up(), [f"order-{n}" for n in range(20)]
    require(tally(mesh.pay(keys)) == {"200": 20}, "the payments failed")
    clients = [mesh.client_of("a1") for _ in keys]
    time.sleep(1)
    cut_off(mesh, ["a1"])
    retries = together(lambda pair: pair[0].ask(key=pair[1]), zip(clients, keys))
    assert set(tally(retries)) <= {"200 replay", "503 ledger_unavailable"}, tally(retries)
    assert all(b"an earlier one may have been" in retry.body for retry in retries if retry.status == 503)
    assert [mesh.runs(key) for key in keys] == [1] * 20
