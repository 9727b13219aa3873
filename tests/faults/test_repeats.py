"""Honest requests and repeats that do not get their due."""
import signal
import time

import pytest

from rig.application import pay
from rig.client import ANONYMOUS, request_bytes, tally
from rig.mesh import Mesh
from rig.network import cut, heal
from rig.open_bug import excused_if
from rig.shell import background, require, together, until

THREE = {"a": ["a1"], "b": ["b1"], "c": ["c1"]}


def test_a_payment_that_ran_before_a_declining_status_does_not_run_again():
    mesh = Mesh().up()
    mesh.handle_with(lambda request: (request.read_body(), request.answer(int(request.key or 200), b"", {"Retry-After": "1", "Location": "/receipt"})))
    for status in ("307", "308", "408", "429", "503"):
        assert [mesh.ask(key=status).label for _ in range(2)] == [status, f"{status} replay"]
        assert mesh.runs(status) == 1


def test_each_request_in_a_chain_of_redirects_runs_once():
    mesh, chain = Mesh(THREE).up(), ["/pay?status=308&to=/v2/pay%3Fstatus=307%26to=../receipt", "/v2/pay?status=307&to=../receipt", "/receipt"]
    assert [mesh.ask(path, "pay").label for path in chain] == ["308", "307", "200"]
    assert [mesh.ask(path, "pay").label for path in chain] == ["308 replay", "307 replay", "200 replay"]
    assert mesh.ask("/other", "pay").label == "409 key_answer_withheld"
    assert mesh.runs("pay") == 3


@pytest.mark.open_bug("a request that follows a redirect to its own URL looks like a repeat")
def test_a_client_may_follow_a_redirect_to_the_same_url():
    mesh = Mesh().up()
    mesh.handle_with(lambda request: (request.read_body(), request.answer(307, b"", {"Location": "/pay"})))
    require(mesh.ask(key="pay").label == "307", "no redirect came")
    mesh.handle_with(pay)
    answer = mesh.ask(key="pay")
    with excused_if((answer.label, mesh.runs("pay")) == ("307 replay", 1)):
        assert answer.label == "200"


def test_a_payment_that_met_a_503_marked_as_not_run_runs_on_its_retry():
    mesh = Mesh().up()
    mesh.handle_with(lambda request: (request.read_body(), request.answer(503 if request.key else 200, b"", {"Retry-After": "1", "Seawall-Not-Run": "true"})))
    require(mesh.ask(key="pay").label == "503", "the application did not decline")
    mesh.handle_with(pay)
    assert mesh.ask(key="pay").label == "200"


def refusing(token):
    return lambda request: (request.read_body(), request.answer(401)) if (request.path, request.headers["Authorization"]) == ("/pay", token) else pay(request)


@pytest.mark.open_bug("the redirect may have come after a charge, and is not replayed under other headers")
def test_a_client_may_refresh_its_token_behind_a_redirect():
    mesh, old, new = Mesh().up(), {"Authorization": "old"}, {"Authorization": "new"}
    mesh.handle_with(refusing("old"))
    require([mesh.ask(path, "pay", headers=old).status for path in ("/old?status=307", "/pay")] == [307, 401], "no 401 came")
    statuses = [mesh.ask(path, "pay", headers=new).status for path in ("/old?status=307", "/pay")]
    with excused_if(statuses == [409, 200]):
        assert statuses == [307, 200]
    assert sum(receipt.path == "/old" for receipt in mesh.receipts) == 1


def test_a_changed_retry_of_a_redirected_request_does_not_run():
    mesh = Mesh().up()
    require(mesh.ask("/pay?status=307", "pay", body=b"amount=500&try=1").status == 307, "no redirect came")
    assert mesh.ask("/pay?status=307", "pay", body=b"amount=500&try=2").label == "409 key_answer_withheld"
    assert mesh.ask("/pay?status=307&try=3", "pay").label == "409 key_answer_withheld"
    assert [mesh.ask(key="pay").label for _ in range(2)] == ["200", "200 replay"]
    assert mesh.runs("pay") == 2


def test_a_changed_retry_does_not_take_the_place_of_a_later_step():
    mesh, first = Mesh().up(), "/old?status=307&to=/new%3Fstatus=307"
    require([mesh.ask(path, "pay").status for path in (first, "/new?status=307")] == [307, 307], "no redirects came")
    assert [mesh.ask(path, "pay", body=b"try=2").label for path in (first, "/new?status=307")] == ["409 key_answer_withheld"] * 2
    assert mesh.ask(key="pay").label == "200"


def test_a_client_may_follow_a_redirect_that_only_sets_a_cookie():
    mesh, cookie = Mesh().up(), {"Cookie": "a=b; seen=1"}
    mesh.handle_with(lambda request: pay(request) if request.headers["Cookie"] else (
        request.read_body(), request.answer(307, b"", {"Location": "/pay", "Set-Cookie": "seen=1; Path=/"})))
    assert [mesh.ask(key="pay").label for _ in range(2)] == ["307", "307 replay"]
    assert mesh.ask(key="pay", headers={"Authorization": "new"}).label == "409 key_in_use"
    assert [mesh.ask(key="pay", headers=cookie).label for _ in range(2)] == ["200", "200 replay"]


def test_a_client_may_refresh_its_token_after_a_router_has_added_a_slash():
    mesh, old, new = Mesh().up(), {"Authorization": "old"}, {"Authorization": "new"}

    def route(request):
        request.read_body()
        if request.path == "/pay":
            return request.answer(307, b"private", {"Location": "http://pay.example/pay/", "Set-Cookie": "private=1"})
        request.answer(401 if request.headers["Authorization"] == "old" else 200)
    mesh.handle_with(route)
    require([mesh.ask(path, "pay", headers=old).status for path in ("/pay", "/pay/")] == [307, 401], "no 401 came")
    again = mesh.ask("/pay", "pay", headers=new)
    assert (again.label, again.headers["Location"]) == ("307 replay", "http://pay.example/pay/")
    assert b"private" not in again.body + again.headers.as_bytes()
    assert [mesh.ask("/pay/", "pay", headers=headers).label for headers in (new, old)] == ["200", "409 key_in_use"]
    assert mesh.runs("pay") == 3


@pytest.mark.both_tcps
def test_a_long_upload_may_follow_a_redirect_that_left_it_unread():
    mesh, body = Mesh().up(), bytes(8_000_000)
    mesh.handle_with(lambda request: request.answer(307, b"", {"Location": "/pay", "Connection": "close"}))
    require(mesh.ask("/old", "pay", body=body).status == 307, "no redirect came")
    mesh.handle_with(pay)
    assert until(lambda: mesh.ask(key="pay", body=body).status == 200, 10)


def test_a_payment_that_ran_before_a_429_does_not_run_again():
    mesh = Mesh().up()
    for _ in range(2):
        mesh.ask("/pay?status=429", "pay")
    assert mesh.runs("pay") == 1


def test_no_status_frees_a_key_if_none_is_listed():
    mesh = Mesh(extra="[gateway.service.payments]\ndeclining_statuses = []\n").up()
    assert [mesh.ask("/pay?status=401", "pay").label for _ in range(2)] == ["401", "401 replay"]


@pytest.mark.parametrize("status", [409, 500])
def test_a_large_error_to_a_repeat_leaves_its_key_lost(status):
    mesh = Mesh(extra="[gateway.service.payments]\nrepeat_lost = true\n").up()
    mesh.lose(["pay"])
    mesh.handle_with(lambda request: (request.read_body(), request.answer(status if request.key else 200, b"x" * 1_500_000)))
    require(mesh.ask(key="pay").status == status, "the repeat did not reach the application")
    mesh.handle_with(pay)
    assert until(lambda: mesh.ask(key="pay").status == 200, 10)


@pytest.mark.parametrize("status", [200, 402])
def test_an_answer_that_left_a_held_body_unread_is_replayed(status):
    mesh = Mesh().up()
    mesh.handle_with(lambda request: request.answer(status, b"done", {"Connection": "close"}))
    assert [mesh.ask(key="pay", body=bytes(200_000)).label for _ in range(2)] == [f"{status}", f"{status} replay"]
    assert mesh.runs("pay") == 1


@pytest.mark.open_bug("nothing shows whether a client has read what its kernel has acknowledged")
def test_nothing_runs_behind_a_refusal_that_is_never_read():
    mesh = Mesh().up()
    client = mesh.client()
    require(client.ask(key="used").status == 200, "the payment failed")
    for request in (request_bytes("/other", "used"), request_bytes(key="behind")):
        client.sock.sendall(request)
        time.sleep(1.5)
    with excused_if(mesh.runs("behind") == 1):
        assert mesh.runs("behind") == 0
    assert mesh.runs("used") == 1


@pytest.mark.open_bug("an answer over 1 MiB is not stored")
def test_a_large_answer_is_replayed():
    mesh = Mesh().up()
    require(mesh.ask("/pay?size=1500000", "pay").status == 200, "the payment failed")
    repeat = mesh.ask("/pay?size=1500000", "pay")
    with excused_if(repeat.label == "409 key_answer_withheld"):
        assert repeat.label == "200 replay"
    assert mesh.runs("pay") == 1


@pytest.mark.open_bug("without account_header, all merchants share one set of keys")
def test_two_merchants_may_use_the_same_key():
    mesh = Mesh().up()
    answers = [mesh.ask(key="order-1001", headers={"Authorization": f"Bearer {name}"}) for name in ("first", "second")]
    with excused_if([answer.label for answer in answers] == ["200", "409 key_in_use"] and mesh.runs("order-1001") == 1):
        assert tally(answers) == {"200": 2}


def test_a_client_that_is_known_only_by_its_address_gets_no_others_answer():
    mesh = Mesh().up()
    require(mesh.client("100.80.0.71").ask(key="order-1001", headers=ANONYMOUS).status == 200, "the payment failed")
    assert mesh.client("100.80.0.72").ask(key="order-1001", headers=ANONYMOUS).label == "409 key_in_use"


def detour_past(mesh, fault, is_keyed=True, **request):
    """Twenty requests leave origin a just after the fault has struck b1. Returns their answers by key."""
    clients = {f"pay-{n}": mesh.client_of("a1") for n in range(20)}
    mesh.application("a").stop()
    require(until(lambda: clients["pay-0"].ask().status == 200, 10), "no request takes a detour")
    fault("b1")
    return dict(zip(clients, together(lambda key: clients[key].ask(key=key if is_keyed else None, **request), clients)))


def test_a_request_that_never_ran_gets_no_502():
    mesh = Mesh(THREE).up()
    assert not [key for key, answer in detour_past(mesh, mesh.kill).items() if answer.status == 502 and not mesh.runs(key)]


@pytest.mark.several_shards
def test_a_request_that_left_a_frozen_host_for_another_runs_once():
    mesh = Mesh(THREE).up()
    answers = detour_past(mesh, lambda name: mesh.signal_all(name, signal.SIGSTOP))
    mesh.signal_all("b1", signal.SIGCONT)
    time.sleep(3)
    for key, answer in answers.items():
        assert mesh.runs(key) in {200: [1], 502: [0, 1], 503: [0]}[answer.status]


@pytest.mark.parametrize("is_home_well", [False, True])
def test_no_request_is_declined_that_a_frozen_host_may_yet_run(is_home_well):
    mesh = Mesh(THREE, extra='[gateway.service.payments]\ndeclining_statuses = ["503 with Retry-After"]\n').up()

    def decline(request):
        request.read_body()
        request.answer(503 if request.key else 200, b"", {"Retry-After": "1"})

    def freeze(host):
        mesh.application("c").handle = decline
        mesh.signal_all(host, signal.SIGSTOP)
        background(lambda: (time.sleep(0.5), cut(host)))  # so that it never hears that the home gave up
        if is_home_well:
            background(lambda: (time.sleep(0.2), mesh.start_application("a"), setattr(mesh.application("a"), "handle", decline)))
    answers = detour_past(mesh, freeze)
    mesh.kill("a1")
    heal("b1")
    mesh.signal_all("b1", signal.SIGCONT)
    time.sleep(5)
    assert {answers[receipt.key].status for receipt in mesh.receipts if receipt.key and receipt.origin == "b"} <= {502}


def test_a_request_without_a_key_that_never_ran_gets_no_502():
    mesh = Mesh(THREE).up()
    answers = detour_past(mesh, mesh.kill, is_keyed=False).values()
    assert {answer.status for answer in answers} <= {200, 503}


@pytest.mark.parametrize("is_keyed, size", [(False, 10), (True, 1_500_000)], ids=["no_key", "upload"])
def test_a_frozen_host_gets_no_request_that_cannot_be_repeated(is_keyed, size):
    mesh = Mesh(THREE).up()
    answers = detour_past(mesh, lambda name: mesh.signal_all(name, signal.SIGSTOP), is_keyed, path="/late", body=bytes(size))
    mesh.signal_all("b1", signal.SIGCONT)
    time.sleep(3)
    statuses = [answer.status for answer in answers.values()]
    assert set(statuses) <= {200, 503}
    assert sum(receipt.path == "/late" for receipt in mesh.receipts) == statuses.count(200)
