"""A client that has followed a redirect, and starts again."""
import itertools
import threading
import time

import pytest

from rig.application import pay
from rig.client import request_bytes
from rig.mesh import Mesh
from rig.shell import require, until


def moved(request):
    """Redirects at the head, as a router does."""
    if request.path != "/old":
        return pay(request)
    request.answer(307, b"", {"Location": "/pay"})
    request.read_body()


def follow(mesh, **settings):
    return [mesh.ask(path, "pay", **settings).label for path in ("/old", "/pay")]


def test_an_upload_that_was_redirected_at_its_head_may_start_again():
    mesh, body = Mesh().up(), bytes(3_000_000)
    mesh.handle_with(moved)

    def slowly():
        yield body[:300_000]
        time.sleep(1)
        yield body[300_000:]
    require(mesh.ask("/old", "pay", body=slowly(), headers={"Content-Length": len(body)}).status == 307, "no redirect came")
    require(until(lambda: mesh.ask(key="pay", body=body).status == 200, 10), "the payment failed")
    assert follow(mesh, body=body) == ["307 replay", "200 replay"]


def test_a_client_may_start_again_behind_a_redirect_that_is_listed_as_declining():
    mesh = Mesh(extra="[gateway.service.payments]\ndeclining_statuses = [307]\n").up()
    mesh.handle_with(moved)
    require(follow(mesh) == ["307", "200"], "the payment failed")
    assert mesh.ask("/old", "pay").status == 307


def test_a_declining_redirect_is_replayed_only_to_its_own_request_once_the_key_is_taken():
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}, extra="[gateway.service.payments]\ndeclining_statuses = [307]\n").up()
    mesh.handle_with(moved)
    assert [mesh.ask("/old", "pay").label for _ in range(2)] == ["307", "307"]
    assert follow(mesh) == ["307", "200"]
    for client in map(mesh.client_of, mesh.gateways()):
        assert until(lambda: [client.ask(path, "pay").label for path in ("/old", "/pay")] == ["307 replay", "200 replay"], 10)
    assert mesh.ask("/old", "pay", headers={"Authorization": "new"}).label == "409 key_in_use"
    for _ in range(2):
        assert until(lambda: mesh.ask("/old", "pay", body=b"amount=7").label == "422 key_mismatch", 10)
    assert mesh.runs("pay") == 4


def test_a_client_may_start_again_behind_a_declining_redirect_whose_location_varies():
    mesh, tickets = Mesh(extra="[gateway.service.payments]\ndeclining_statuses = [307]\n").up(), itertools.count()

    def issue_ticket(request):
        request.read_body()
        request.answer(307, b"", {"Location": f"/pay?ticket={next(tickets)}"})

    def start():
        return mesh.ask(mesh.ask("/old", "pay").headers.get("Location", "/old"), "pay")
    mesh.handle_with(lambda request: issue_ticket(request) if request.path == "/old" else pay(request))
    require(mesh.ask("/old", "pay").status == 307, "no redirect came")
    require(until(lambda: start().status == 200, 10), "the payment failed")
    assert start().label == "409 key_answer_withheld"


def test_a_client_may_start_again_after_a_redirect_has_ceased_to_decline():
    mesh = Mesh(extra="[gateway.service.payments]\ndeclining_statuses = [307]\n").up()
    mesh.handle_with(moved)
    require(until(lambda: follow(mesh) == ["307 replay", "200 replay"], 10), "the payment is not replayed")
    mesh.extra = ""
    mesh.init()
    mesh.reload()
    mesh.await_service()
    assert follow(mesh) == ["307 replay", "200 replay"]


def test_a_client_may_start_again_behind_a_challenge():
    """As with curl --digest, whose first try has no body."""
    mesh = Mesh().up()
    mesh.handle_with(lambda request: pay(request) if request.headers["Authorization"] else request.answer(401 if request.key else 200))
    require(mesh.ask(key="pay", body=b"").status == 401, "no challenge came")
    require(mesh.ask(key="pay", headers={"Authorization": "Digest"}).status == 200, "the payment failed")
    assert mesh.ask(key="pay", body=b"").label == "409 key_in_use"
    assert mesh.ask(key="pay", body=b"", headers={"Authorization": "Digest"}).label == "422 key_mismatch"


@pytest.mark.several_shards
def test_a_chain_of_declining_redirects_is_replayed_step_by_step():
    mesh, steps = Mesh(extra="[gateway.service.payments]\ndeclining_statuses = [307]\n").up(), ["/older?status=307&to=/old", "/old", "/pay"]
    mesh.handle_with(moved)
    require([mesh.ask(path, "pay").label for path in steps] == ["307", "307", "200"], "the payment failed")
    assert until(lambda: [mesh.ask(path, "pay").label for path in steps] == ["307 replay", "307 replay", "200 replay"], 10)
    assert mesh.runs("pay") == 3


@pytest.mark.parametrize("is_killed, last", [(False, "200"), (True, "409 key_outcome_lost")])
def test_the_follower_of_a_redirect_that_is_not_stored_is_not_told_to_use_a_new_key(is_killed, last):
    mesh, may_end = Mesh().up(), threading.Event()

    def redirect_slowly(request):
        request.read_body()
        request.answer(307, None, {"Location": "/pay"})
        may_end.wait()
        request.chunk(b"")
    mesh.handle_with(lambda request: redirect_slowly(request) if request.path == "/old" else pay(request))
    client = mesh.client()
    require(client.ask().status == 200, "the service is down")
    client.sock.sendall(request_bytes("/old", "pay"))
    require(client.sock.recv(4096).split()[1] == b"307", "no redirect came")
    assert mesh.ask(key="pay").label == "409 key_running"
    if is_killed:
        mesh.kill("a1")
        mesh.start("a1")
        mesh.await_service()
    may_end.set()
    assert until(lambda: mesh.ask(key="pay").label == last, 20)


def test_a_redirect_may_be_followed_after_a_change_of_account():
    mesh, account = Mesh().up(), {"X-Account": "shop"}
    mesh.handle_with(moved)
    require(mesh.ask("/old", "pay", headers=account).status == 307, "no redirect came")
    mesh.extra = '[gateway.service.payments]\naccount_header = "X-Account"\nformer_account_header = []\n'
    mesh.init()
    mesh.reload()
    mesh.await_service()
    require(mesh.ask(key="pay", headers=account).label == "200", "the payment failed")
    assert follow(mesh, headers=account) == ["307 replay", "200 replay"]


def behind_a_chain_across_a_change_of_account():
    """Gives the mesh, and a function that sends the last request."""
    mesh, account = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}).up(), {"X-Account": "shop"}
    mesh.extra = '[gateway.service.payments]\naccount_header = "X-Account"\nformer_account_header = []\n'
    mesh.init()
    mesh.reload("c-1", "a1")
    mesh.handle_with(moved)
    for gateway, path in (("a1", "/older?status=307&to=/old"), ("b1", "/old")):
        client = mesh.client_of(gateway)
        require(until(lambda: client.ask(path, "pay", headers=account).status == 307, 10), "no redirect came")
    mesh.reload()
    return mesh, lambda: mesh.ask(key="pay", headers=account)


def test_a_change_of_account_within_a_chain_advises_no_new_key():
    _, ask = behind_a_chain_across_a_change_of_account()
    assert ask().status in (200, 409)


def test_a_chain_that_crosses_a_change_of_account_may_be_followed():
    mesh, ask = behind_a_chain_across_a_change_of_account()
    is_followed = until(lambda: ask().status == 200, 3)
    assert is_followed
    assert sum((receipt.key, receipt.path) == ("pay", "/pay") for receipt in mesh.receipts) == is_followed


def test_a_follower_that_is_declined_many_times_runs_once_in_the_end():
    mesh = Mesh().up()
    require(mesh.ask("/old?status=307", "pay").status == 307, "no redirect came")
    mesh.handle_with(lambda request: (request.read_body(), request.answer(429 if request.key else 200, b"", {"Seawall-Not-Run": "true"})))
    assert {mesh.ask(key="pay").label for _ in range(80)} == {"429"}
    mesh.handle_with(pay)
    assert [mesh.ask(path, "pay").label for path in ("/pay", "/old?status=307", "/pay")] == ["200", "307 replay", "200 replay"]


def by_way_of_a_session(request):
    """Sends a client without a cookie to /session, and from there back."""
    if request.path == "/pay" and request.headers["Cookie"]:
        return pay(request)
    request.read_body()
    request.answer(307, b"", {"Location": "/session"} if request.path == "/pay" else {"Location": "/pay", "Set-Cookie": "seen=1"})


def at_the_end_of_a_round_trip():
    mesh = Mesh().up()
    mesh.handle_with(by_way_of_a_session)
    require([mesh.ask(path, "pay").label for path in ("/pay", "/session")] == ["307", "307"], "no redirects came")
    return mesh


def test_a_chain_may_lead_back_to_its_start_with_a_cookie():
    mesh, cookie = at_the_end_of_a_round_trip(), {"Cookie": "seen=1"}
    assert [mesh.ask(key="pay", headers=cookie).label for _ in range(2)] == ["200", "200 replay"]
    assert mesh.ask(key="pay", headers={"Cookie": "seen=2"}).label == "409 key_in_use"
    assert mesh.runs("pay") == 3


def test_a_changed_retry_does_not_run_where_a_chain_leads_back_to_its_start():
    mesh = at_the_end_of_a_round_trip()
    assert mesh.ask(key="pay", body=b"amount=500&try=2").label == "409 key_answer_withheld"
    assert mesh.ask(key="pay", headers={"Authorization": "new"}).label == "409 key_in_use"
    assert mesh.runs("pay") == 2


@pytest.mark.sleeps
def test_a_changed_retry_does_not_run_once_the_start_of_its_chain_has_expired():
    mesh, fillers = Mesh(extra="[ledger]\nanswer_retention_s = 300\n").up(), itertools.count()
    mesh.handle_with(lambda request: by_way_of_a_session(request) if request.key else pay(request))
    began = time.monotonic()
    require(mesh.ask("/pay", "pay").status == 307, "no redirect came")
    while time.monotonic() - began < 40:
        mesh.ask("/session", f"other-{next(fillers)}")
        time.sleep(1)
    require(mesh.ask("/session", "pay").status == 307, "no second redirect came")
    while time.monotonic() - began < 325:
        mesh.ask("/session", f"other-{next(fillers)}")
        mesh.ask("/pay", "pay", body=b"amount=500&try=2")
        time.sleep(2)
    assert mesh.runs("pay") == 2


def test_a_put_may_follow_a_302_to_another_target_alone():
    mesh = Mesh().up()
    mesh.handle_with(lambda request: (request.read_body(), request.answer(302 if request.key else 200, b"", {"Location": "/pay", "Set-Cookie": "done=1"})))
    assert [mesh.ask(path, "put", method="PUT").label for path in ("/old", "/pay") * 2] == ["302", "302", "302 replay", "302 replay"]
    assert mesh.ask("/pay", "put", method="PUT", headers={"Cookie": "done=1"}).label == "409 key_in_use"
    assert [mesh.ask(path, "post").label for path in ("/old", "/pay")] == ["302", "409 key_answer_withheld"]
    assert (mesh.runs("put"), mesh.runs("post")) == (2, 1)


def test_a_redirect_may_only_respell_its_target():
    mesh, first, tidy = Mesh().up(), "/pay?ids=1,2", "/pay?ids=1%2C2"
    mesh.handle_with(lambda request: (request.read_body(), request.answer(308, b"", {"Location": tidy})) if request.path == first else pay(request))
    require(mesh.ask(first, "pay").status == 308, "no redirect came")
    assert mesh.ask(first, "pay", body=b"amount=500&try=2").label == "409 key_answer_withheld"
    assert [mesh.ask(path, "pay").label for path in (tidy, first, tidy)] == ["200", "308 replay", "200 replay"]


@pytest.mark.parametrize("first, location, followed", [("/old", "/v1/%2e%2e/pay", "/pay"), ("/pay?", "/pay", "/pay")], ids=["dots", "bare_query"])
def test_a_redirect_may_be_followed_as_common_clients_resolve_it(first, location, followed):
    mesh = Mesh().up()
    mesh.handle_with(lambda request: (request.read_body(), request.answer(308, b"", {"Location": location})) if request.path == first else pay(request))
    require(mesh.ask(first, "pay").status == 308, "no redirect came")
    assert mesh.ask(first, "pay", body=b"amount=500&try=2").label == "409 key_answer_withheld"
    assert mesh.ask(followed, "pay").label == "200"


def test_no_client_that_was_redirected_after_a_charge_is_told_to_use_a_new_key():
    mesh = Mesh().up()
    first_steps = {"by way of another server": "/pay?status=307&to=https://bank.example/confirm",
                   "too long to store": "/pay?status=307&size=1500000&to=/receipt",
                   "as curl -L -X POST follows a 302": "/pay?status=302",
                   "and a 303": "/pay?status=303"}
    for key, path in first_steps.items():
        require(mesh.ask(path, key).status // 100 == 3, "no redirect came")
    assert {key: mesh.ask("/receipt", key).label for key in first_steps} == dict.fromkeys(first_steps, "409 key_answer_withheld")
    assert {mesh.runs(key) for key in first_steps} == {1}


@pytest.mark.parametrize("status, body, again", [(302, b"", "302 replay"), (307, None, "409 key_answer_withheld")], ids=["302", "cut"])
def test_a_client_may_start_again_behind_a_redirect_marked_as_not_run(status, body, again):
    def redirect(request):
        request.read_body()
        request.answer(status, body, {"Location": "/pay", "Seawall-Not-Run": "true", "Connection": "close"})
    mesh = Mesh().up()
    mesh.handle_with(lambda request: redirect(request) if request.path == "/old" else pay(request))
    require(follow(mesh, method="PUT")[1] == "200", "the payment failed")
    assert follow(mesh, method="PUT") == [again, "200 replay"]
