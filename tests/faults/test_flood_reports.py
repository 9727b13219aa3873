"""What an operator is told about a flood of real requests, and what the sites are told."""
import json
import shlex
import threading
import time

import pytest

from rig.application import Application
from rig.crowd import BROWSERS, Caller, Hello, Software, World, play, start_mesh
from rig.mesh import Mesh
from rig.monitors import Dashboard
from rig.shell import background, now, paced, require, until

BEGINS = 20  # the baseline needs 16 s
MARKUP = "<img src=x onerror=alert(1)> $(id) <!channel> \x9b2J"
SCRIPT = Software(Hello(alpn=False), "cardcheck/1.0", "Host User-Agent Authorization Content-Length")


def sleep_until(moment):
    time.sleep(max(0, moment - now()))


@pytest.mark.slow
def test_a_flood_is_named_everywhere_and_its_rule_can_be_pasted():
    def check_card(address, due):
        software = SCRIPT._replace(agent=MARKUP) if world.random() < 0.1 else SCRIPT
        return Caller(address, software).call(due, "POST", "/v1/tokens", "pk_one", "a=1")

    def take_call(request):
        calls.append(json.loads(request.read_body()))
        request.answer()

    def watch(zero):
        sleep_until(zero + BEGINS + 10)
        status, report, announced = mesh.must("status"), mesh.must("attacks 1"), list(calls)
        seen.update(page=page.text("attacks"), agents=mesh.must("top --by agent"), accounts=mesh.json("top --by account"))
        assert "Bot attack (request flood)" in status.splitlines()[0] and "refused" not in status.splitlines()[0]
        for text in status, report, seen["page"], announced[0]["text"]:
            assert "cardcheck/1.0" in text and "drop requests" in text and "known" in text
            assert "pk_one" not in text and "\x9b" not in text
        assert "<" not in announced[0]["text"]
        assert announced[0]["attack"]["requests"]["sources"]["known"]["refused_per_s"] < 1

        command = next(line for line in status.splitlines() if "seawall rules add" in line)
        mesh.must(shlex.join(shlex.split(command)[1:]))
        time.sleep(7)
        seen["afterwards"] = mesh.json("status")["traffic"]

    world, calls, seen, end = World(1), [], {}, BEGINS + 26
    crowd = world.customers(end)
    crowd["bots"] = world.bots([world.address() for _ in range(600)], 2, BEGINS, end, check_card)
    mesh = start_mesh(world.application, '[attacks]\nwebhook = "http://127.0.0.1:9000/"\n')
    Application("c-1", "127.0.0.1", 9000, "hook", []).handle = take_call
    page = Dashboard()
    served, _ = play(mesh, crowd, BEGINS + 10, BEGINS, watch)

    assert "cardcheck/1.0" in seen["agents"].splitlines()[1] and "pay-node" in seen["agents"]
    assert "<img src=x onerror=alert(1)>" in seen["agents"] and "\x9b" not in seen["agents"]
    assert seen["accounts"][0]["value"] in mesh.must("rules list")
    assert served["merchants"] >= 0.99 and served["shoppers"] >= 0.9
    assert seen["afterwards"]["troubles"] == ["Bot attack (request flood)"]
    assert seen["afterwards"]["services"]["payments"]["answered"] < 130, "the rule should leave the caps to customers"


@pytest.mark.slow
def test_sites_limit_addresses_that_keep_reconnecting_but_not_one_that_shoppers_share():
    world, end = World(3), BEGINS + 22
    addresses = [world.address() for _ in range(10)]
    crowd = world.customers(end)
    crowd["neighbours"] = [Caller(addresses[0], world.choice(BROWSERS), keep_alive=False).call(due, *world.shopping(world.some_merchant()))
                           for due in world.moments(1, 0, end)]
    crowd["bots"] = world.bots(addresses, 1 / 30, BEGINS, end,
                               lambda address, due: Caller(address, SCRIPT, keep_alive=False).call(due, "POST", "/v1/tokens", "pk_one", "a=1"))
    mesh = start_mesh(world.application)
    served, _ = play(mesh, crowd, BEGINS + 10, BEGINS)

    rules = mesh.json("rules list --list abusers")["rules"]
    limited = {rule["rule"].split()[2].removesuffix("/32") for rule in rules}
    assert limited <= set(addresses[1:])
    assert len(limited) >= 6, "four of them fit into the caps, and are then no longer refused"
    assert all(rule["rule"].startswith("limit") and 0 < rule["expires_in_s"] <= 60 for rule in rules)
    assert served["merchants"] >= 0.99 and served["shoppers"] >= 0.9 and served["neighbours"] >= 0.9


@pytest.mark.parametrize("fault", ["errors", "silence"])
def test_status_is_not_calm_while_the_application_fails_every_payment(fault):
    def fail(request):
        request.read_body()
        if request.key and fault == "silence":
            threading.Event().wait()
        request.answer(500 if request.key else 200)

    mesh = Mesh().up()
    mesh.handle_with(fail)
    background(paced, 0.125, 40, lambda number: mesh.ask(key=f"pay-{number}", timeout=60))
    require(until(lambda: mesh.receipts[-1].key, 10), "no payment arrived")
    assert until(lambda: "calm" not in mesh.must("status"), 10)
    for _ in range(12):
        assert "calm" not in mesh.must("status")
        time.sleep(1)


def test_waiting_for_the_mesh_fails_while_new_clients_find_no_room():
    mesh = Mesh(extra="[gateway]\nmax_connections = 100\npartners = [\"100.80.0.0/16\"]\n").up()
    held = [mesh.client(f"100.80.{number}.7") for number in range(120)]
    for client in held:
        client.ask(timeout=2)
    require(until(lambda: not mesh.ask(timeout=2).status, 10), "nobody was refused")
    code, text = mesh.ctl("status --wait 3")
    assert code == 1 and "new clients find no room" in text
    for client in held:
        client.close()
    mesh.must("status --wait 30")
