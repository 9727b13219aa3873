"""The operator's rules for requests, as clients and the application see them."""
import os
import signal
import time
from pathlib import Path

import pytest

from rig.client import request_bytes, tally
from rig.mesh import Mesh, Service
from rig.shell import now, require, together, until


def enforce(mesh, words):
    """Gateways are given the promised 2 s."""
    mesh.must(f"rules {words}")
    time.sleep(2)


def test_a_refused_request_never_runs_and_keeps_its_key():
    mesh = Mesh().up()
    enforce(mesh, "add drop requests method post path /v1/tokens header User-Agent 'bad bot/*'")
    bot = {"User-Agent": "bad bot/1"}
    for path in ["/v1/tokens", "/v1/tokens/?a=1", "/v1//tokens", "/V1/%74okens", "/v1/./tokens;a", "/v1%2ftokens", "/v1\\tokens",
                 "/v1/x/%2e%2e/tokens", "/x/..;/v1/tokens", "http://pay.example/v1/tokens"]:
        assert mesh.ask(path, key="k", headers=bot).label == "403 blocked", path
    assert mesh.ask("/v1/tokens").status == mesh.ask("/v1/tokens2", headers=bot).status == 200
    assert mesh.ask("/v1/tokens", method="GET", headers=bot).status == 200

    # A key further down a pipeline is claimed before its request is judged.
    sock = mesh.client().connect()
    sock.sendall(request_bytes(key="first") + request_bytes("/v1/tokens", key="second", headers=bot | {"Connection": "close"}))
    assert b"HTTP/1.1 403" in sock.makefile("rb").read()
    assert [mesh.runs(key) for key in ("k", "first", "second")] == [0, 1, 0]
    assert list(mesh.json("rules requests")["rules"].values()) == [{"gateways": 1, "matched": 11, "refused": 11}]

    enforce(mesh, "undo")
    for key in ("k", "second"):
        assert mesh.ask("/v1/tokens", key=key, headers=bot).label == "200"
        assert mesh.runs(key) == 1


@pytest.mark.several_shards
def test_a_limit_for_each_account_holds_across_shards_and_gateways():
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}).up()
    clients = [mesh.client_of(name) for name in ("a1", "b1") for _ in range(6)]
    enforce(mesh, "add limit 10 requests path /pay per account every 1d")

    def spend(some, credential):
        return tally(client.ask(headers={"Authorization": credential}) for client in some * 3)

    assert spend(clients[:6], "Bearer one") == {"200": 10, "429 rate_limited": 8}
    time.sleep(2)
    assert spend(clients[6:], "bearer  one") == {"429 rate_limited": 18}
    assert spend(clients[6:], "Bearer two") == {"200": 10, "429 rate_limited": 8}

    enforce(mesh, "add limit 50 requests path /steady")
    began = now()

    def press(client):
        passed = 0
        while now() < began + 5:
            passed += client.ask("/steady").status == 200
            time.sleep(0.04)
        return passed

    passed = sum(together(press, clients))
    print("passed", passed, "in", now() - began)
    # The rate, and one allowance for each gateway.
    assert 200 <= passed <= 50 * (now() - began + 2)


def test_rules_name_accounts_and_fingerprints_and_spare_partners():
    mesh = Mesh(services=[Service(port=443, tls="tls"), Service("plain", servers=(8081,))]).up()
    Path("credential").write_text("sk_live_stolen\r\n")
    account = mesh.must("rules account < credential").strip()
    for bad in ("header Authorization sk_live_stolen", "account sk_live_stolen", "path v1", ""):
        assert mesh.ctl(f"rules add drop requests {bad}")[0] == 2
    assert mesh.json("rules list")["total"] == 0
    Path("rules.txt").write_text(f"drop requests account {account}\ndrop requests ja4 t13* path /tls\n"
                                 "drop requests service plain path /plain/*\nallow requests from 100.97.1.0/24\ncount requests\n")
    mesh.must("rules add --list protected allow 100.97.2.0/24")
    enforce(mesh, "add --file rules.txt")
    stolen = {"Authorization": "Bearer sk_live_stolen"}
    assert [mesh.client(f"100.97.{n}.2").ask_once(headers=stolen).status for n in range(3)] == [403, 200, 200]
    assert [mesh.client(service=n).ask_once(path).status for path in ("/tls", "/plain") for n in (0, 1)] == [403, 200, 200, 403]
    assert mesh.metrics("a1")['rules_requests_matched_total{rule="count requests"}'] == 7
    assert mesh.ask(headers={"X-API-Key": "decoy"} | stolen).status == 403
    enforce(mesh, f"remove requests account {account}")
    assert mesh.ask(headers=stolen).status == 200


def test_rules_expire_and_outlast_a_restore_and_crashes():
    mesh = Mesh().up()
    mesh.must("rules add drop requests path /brief for 4s")
    assert until(lambda: mesh.ask("/brief").status == 403, 2)
    assert until(lambda: mesh.ask("/brief").status == 200, 15)
    mesh.must("rules add drop requests path /closed")
    mesh.must("rules backup saved.txt")
    enforce(mesh, "clear manual")
    assert mesh.ask("/closed").status == 200
    enforce(mesh, "restore saved.txt")

    def first_answer():
        labels = []
        require(until(lambda: labels.append(mesh.ask("/closed", timeout=1).status) or labels[-1], 30), "no answer")
        return labels[-1]

    for pid in mesh.workers("a1"):
        os.kill(pid, signal.SIGKILL)
    assert first_answer() == 403
    mesh.kill("c-1", "a1")
    mesh.start("a1")
    assert until(lambda: "drop requests path /closed" in mesh.local("a1", "/v1/request-rules"), 20)
    mesh.start("c-1")
    assert first_answer() == 403
    mesh.await_ready()
    enforce(mesh, "remove requests path /closed")
    assert until(lambda: mesh.ask("/closed").status == 200, 20)
