"""Who is refused, and when: limits that must hold, and refusals that are needless or late."""
import contextlib
import signal
import socket
import threading
import time

import pytest

from rig.client import Pool, request_bytes, tally, tls_context
from rig.mesh import Mesh, Service
from rig.network import drop
from rig.open_bug import excused_if
from rig.shell import background, inside, now, paced, require, together, until


def refused_share(answers):
    """Every request must have been served, or refused in so many words."""
    assert all(answer.status in (200, 503) or answer.failure == "refused" for answer in answers), tally(answers)
    return sum(answer.status != 200 for answer in answers) / len(answers)


def open_clients(mesh, count):
    clients = [mesh.client() for _ in range(count)]
    for client in clients:
        require(client.ask().status == 200, "a client was not served")
        time.sleep(0.03)
    return clients


def test_requests_are_refused_in_time_when_the_servers_lose_power():
    mesh = Mesh(services=[Service(servers=(8080, 8081, 8082))]).up()
    clients = open_clients(mesh, 10)
    time.sleep(3)
    drop("app-a", "tcp dport 8080-8082")
    answers = paced(1, 10, lambda n: clients[n].ask(key=f"pay-{n}", timeout=30))
    assert max(answer.took for answer in answers) <= 2


@pytest.mark.both_tcps
def test_a_newcomer_gets_its_answer_though_nothing_that_it_sends_after_its_request_arrives():
    """As when its network loses its route. A refusal that has waited for a permit goes the same way."""
    mesh = Mesh(services=[Service(port=443, tls="tls")]).up()
    drop("client", "tcp dport 443 tcp flags == ack ip length < 100", "output")
    client = mesh.client(tls=None)
    raw = client.connect()
    raw.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)  # so that the request goes with the handshake's end
    client.sock = tls_context().wrap_socket(raw, server_hostname="pay.example")
    assert client.ask("/pay?delay=4", timeout=15).status == 200
    assert client.sock.session.has_ticket


@pytest.mark.both_tcps
def test_a_newcomer_that_awaits_each_acknowledgement_is_not_held_up_after_its_handshake():
    mesh = Mesh(services=[Service(port=443, tls="tls")]).up()

    def wait_for_answer():
        raw = mesh.client(tls=None).connect()
        raw.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 0)
        with tls_context().wrap_socket(raw, server_hostname="pay.example") as connection:
            began = now()
            connection.sendall(request_bytes())
            require(connection.recv(4096).startswith(b"HTTP/1.1 200"), "it was not served")
            return now() - began
    assert until(lambda: wait_for_answer() < 0.03, 10)  # a delayed acknowledgement takes 0.04 s


@pytest.mark.open_bug("a gateway cannot count the time that a request has spent at a site")
def test_a_refusal_is_in_time_though_its_site_was_starved_for_a_moment():
    mesh = Mesh(cap=20)
    mesh.application().says_continue = False
    client, *others = open_clients(mesh.up(), 21)
    time.sleep(1)
    for other in others:
        background(other.ask, "/pay?delay=20")
    time.sleep(4)
    mesh.signal_all("s1", signal.SIGSTOP)
    background(lambda: (time.sleep(0.8), mesh.signal_all("s1", signal.SIGCONT)))
    answer = client.ask()
    require(answer.status == 503, answer.label)
    # The stay of 1.5 s begins with the first of TCP's repeats that passes the site: after 1.5 s, or else 3.2.
    with excused_if(answer.took <= 5):
        assert answer.took <= 2


@pytest.mark.parametrize("held", [12, pytest.param(30, marks=pytest.mark.open_bug("the last sockets are kept for sources that hold few"))])
def test_a_shared_address_is_served_by_a_gateway_with_few_requests_and_few_sockets_left(held):
    mesh = Mesh(extra="[gateway]\nmax_connections = 200\n").up()
    clients = [mesh.client("100.64.9.9") for _ in range(held)]
    for client in clients * 3:
        require(client.ask().status == 200, "a client was not served")
    clients += open_clients(mesh, 193 - held)
    time.sleep(1)
    require(mesh.local("a1")["proxy"]["connections"] == 193, "some were evicted")
    answer = mesh.client("100.64.9.9").ask()
    with excused_if(answer.label == "reset" and mesh.ask().status == 200):
        assert answer.status == 200


def test_streams_that_their_clients_closed_give_up_their_places():
    def handle(request):
        if request.path != "/events":
            return request.answer()
        request.answer(200, None, {"Content-Type": "text/event-stream"})
        request.chunk(b"data: hello.\n\n")
        request.rfile.read()
    mesh = Mesh(extra="[gateway.service.payments]\nmax_in_flight = 40\n").up()
    mesh.handle_with(handle)
    for _ in range(30):
        with mesh.client().connect() as connection:
            connection.sendall(request_bytes("/events", method="GET", body=b""))
            received = b""
            while not received.endswith(b"hello.\n\n\r\n"):
                received += require(connection.recv(4096), "the stream ended")
        time.sleep(0.05)
    assert tally(time.sleep(10) or mesh.ask("/", method="GET") for _ in range(3)) == {"200": 3}


@pytest.mark.several_shards
def test_max_in_flight_holds_over_three_gateways():
    mesh = Mesh({"a": ["a1", "a2", "a3"]}, extra="[gateway.service.payments]\nmax_in_flight = 4\n").up()
    together(lambda _: mesh.ask("/pay?delay=2"), range(60))
    assert max(receipt.in_flight for receipt in mesh.receipts) <= 4


def test_a_max_in_flight_that_the_gateways_cannot_divide_is_refused():
    code, text = Mesh({"a": ["a1", "a2", "a3"]}, extra="[gateway.service.payments]\nmax_in_flight = 2\n").try_init()
    assert code != 0 and "must be at least 3" in text


def test_max_in_flight_holds_when_a_service_is_added_above():
    mesh = Mesh(extra="[gateway.service.payments]\nmax_in_flight = 4\n").up()

    def rush():
        together(lambda _: mesh.client(port=80).ask("/pay?delay=8", timeout=20), range(8))
    background(rush)
    time.sleep(1)
    mesh.services.insert(0, Service("other", 8443, (8090,)))
    mesh.init()
    mesh.reload("a1")
    time.sleep(1)
    rush()
    assert max(receipt.in_flight for receipt in mesh.receipts) <= 4


def greet(server):
    while True:
        with contextlib.suppress(OSError), server.accept()[0] as connection:
            connection.sendall(b"hello")


@pytest.mark.several_shards
@pytest.mark.parametrize("flood", ["keep_alive", "newcomers", "in_flight", "passthrough"])
def test_a_flood_past_one_services_limit_shuts_out_no_client_of_the_others(flood):
    """It asks for twice the cap, from addresses that each look like a client. Its service may have a quarter of the cap."""
    limit = "max_in_flight = 3" if flood == "in_flight" else "max_rps = 30"
    mesh = Mesh({"a": ["a1", "a2"]}, cap=120, own_applications=True,
                services=[Service(), Service("checkout", 81, (8081,)), Service("bank", 8583, (8583,), lines='protocol = "tcp"'),
                          Service("files", 22, (8583,), lines='protocol = "tcp"')],
                extra=f"[gateway.service.checkout]\n{limit}\n[gateway.service.files]\nmax_rps = 30\n")
    mesh.start_application(port=8080)
    mesh.start_application(port=8081)
    with inside("app-a"):
        background(greet, socket.create_server(("", 8583), backlog=1024))
    mesh.up()

    def is_greeted(port):
        with contextlib.suppress(OSError), mesh.client(port=port).connect() as connection:
            return connection.recv(5) == b"hello"
        return False
    bots = [Pool(port=81) for _ in range(480)]
    sent_at = []

    def attack(n):
        sent_at.append(now())
        if flood == "passthrough":
            return is_greeted(22)
        ask = mesh.client(port=81).ask_once if flood == "newcomers" else bots[n % len(bots)].ask
        return ask("/tokens?delay=0.1").status == 200
    served, payments, links = together(lambda load: paced(load[0], 10, load[1]),
                                       [(240, attack), (20, lambda _: mesh.ask()), (5, lambda _: is_greeted(8583))])
    assert tally(payments) == {"200": 200}
    assert sum(links) == 50
    seconds = max(10, max(sent_at) - min(sent_at))  # a sender that is short of CPU falls behind
    assert 15 * seconds <= sum(served) <= 30 * (seconds + 2)


@pytest.mark.several_shards
def test_slow_uploads_leave_the_cap_to_others():
    mesh = Mesh(cap=100).up()

    def upload():
        connection = mesh.client("100.64.9.9").connect()
        connection.sendall(request_bytes("/file", body=b"x" * 1_000_000)[:300_000])
        for _ in range(60):
            time.sleep(1)
            connection.sendall(b"x" * 1000)
    for _ in range(22):
        background(upload)
    time.sleep(5)
    pools = [Pool() for _ in range(200)]
    assert tally(paced(85, 30, lambda n: pools[n % 200].ask())) == {"200": 85 * 30}


def test_an_idle_origin_takes_many_documents_from_one_address_and_works_on_them_together():
    mesh = Mesh(cap=100).up()
    all_are_here = threading.Event()

    def handle(request):
        request.read_body()
        all_are_here.wait()
        request.answer()
    mesh.handle_with(handle)
    background(lambda: (until(lambda: sum(receipt.path == "/file" for receipt in mesh.receipts) == 15, 8), all_are_here.set()))
    answers = paced(10, 1.5, lambda _: mesh.client("100.64.9.9").ask("/file", body=bytes(300_000), timeout=20))
    assert tally(answers) == {"200": 15}


@pytest.mark.slow
@pytest.mark.open_bug("requests that a server had not confirmed when it lost power keep their permits")
def test_a_server_that_loses_power_leaves_the_cap_to_the_other():
    """At 86% of what the cap allows for answers that take 0.8 s."""
    mesh = Mesh(cap=100, services=[Service(servers=(8080, 8081))])
    for application in mesh.applications.values():
        application.says_continue = False
    mesh.up()

    def lose_power():
        time.sleep(10)
        drop("app-a", "tcp dport 8081")
        drop("app-a", "tcp sport 8081", "output")
    background(lose_power)
    pools = [Pool() for _ in range(200)]
    answers = paced(48, 120, lambda n: pools[n % 200].ask("/pay?delay=0.8", timeout=90))
    with excused_if(refused_share(answers[48 * 100:]) <= 0.2):  # about 20 permits are kept, which costs 8%
        assert tally(answers[48 * 100:]) == {"200": 48 * 20}


@pytest.mark.open_bug("one route may have only seven eighths of its service's half unread")
def test_one_route_that_answers_in_a_second_can_use_half_of_the_cap_beside_an_idle_service():
    """At 93% of that, from clients that are connected already."""
    mesh = Mesh(cap=100, services=[Service(), Service("other", port=81)]).up()
    clients = open_clients(mesh, 150)
    time.sleep(2)
    answers = paced(46.5, 30, lambda n: clients[n % 150].ask("/pay?delay=1"))
    with excused_if(refused_share(answers) <= 0.1):  # 43.75 permits for 46.5 requests a second cost 6%
        assert tally(answers) == {"200": len(answers)}


def test_a_slow_route_is_served_though_all_its_clients_are_at_one_of_three_gateways():
    """At 80% of what the cap allows for answers that take a second."""
    mesh = Mesh({"a": ["a1", "a2", "a3"]}, cap=100).up()
    at = {client: time.sleep(0.02) or client.ask() for client in (mesh.client() for _ in range(360))}
    clients = [client for client, answer in at.items() if answer.status == 200 and mesh.address["a1"].endswith("." + answer.receipt["peer"])]
    require(len(clients) >= 60, "too few clients reached it")
    time.sleep(2)
    pool = Pool()
    pool.free = clients
    answers = paced(40, 10, lambda _: pool.ask("/pay?delay=1"))
    assert tally(answers) == {"200": len(answers)}


def test_a_detour_that_its_host_refuses_is_tried_at_another():
    """No report of room shows that origin b is at its `max_rps`."""
    mesh = Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}).up()
    client = mesh.client_of("a1")
    require(until(lambda: mesh.local("a1")["cap"]["hosts"] == 2, 20), "there are no hosts")
    mesh.extra = "[gateway.service.payments]\nmax_rps = 1\n"
    mesh.init()
    mesh.reload("b1")
    mesh.application("a").stop()
    answers = [client.ask() for _ in range(40)]
    require(mesh.local("b1")["cap"]["refused"] > 0, "b refused nothing")
    assert tally(answers) == {"200": 40}


def three_origins(cap):
    return Mesh({"a": ["a1"], "b": ["b1"], "c": ["c1"]}, cap=cap, extra="[gateway]\ndrain_s = 60\n").up()


def test_an_origin_takes_guests_while_its_drain_waits_and_no_longer():
    mesh = Mesh({"a": ["a1"], "b": ["b1"]}, extra="[gateway]\ndrain_s = 8\n").up()
    client, idle = mesh.client_of("a1"), mesh.client_of("b1")
    mesh.processes["b1"].terminate()
    require(until(lambda: mesh.local("b1")["proxy"]["draining"], 10), "it did not drain")
    mesh.application("a").stop()
    time.sleep(0.5)
    assert client.ask().status == 200
    statuses = set()
    assert until(lambda: statuses.add(client.ask().status) or idle.was_closed(), 20)
    assert 502 not in statuses


def test_no_upload_or_stream_takes_a_detour_to_an_origin_that_drains():
    mesh = three_origins(20000)
    client, idle = mesh.client_of("a1"), mesh.client_of("b1")
    mesh.processes["b1"].terminate()
    require(until(lambda: mesh.local("b1")["proxy"]["draining"], 10), "it did not drain")
    mesh.application("a").stop()
    require(until(lambda: mesh.local("a1")["proxy"]["healthy_applications"] == 0, 20), "it stayed healthy")
    time.sleep(1)
    for _ in range(20):
        client.ask("/lasting", body=bytes(300_000))
        client.ask("/lasting", method="GET")
    require(not idle.was_closed(), "the drain ended")
    assert {receipt.origin for receipt in mesh.receipts if receipt.path == "/lasting"} == {"c"}


@pytest.mark.open_bug("an origin that drains is sent too few guests")
def test_a_draining_origin_uses_its_cap():
    mesh = three_origins(60)
    idle = mesh.client_of("a1")  # which keeps the drain going
    clients = [Pool() for _ in range(200)]
    background(lambda: (time.sleep(8), mesh.processes["a1"].terminate()))
    began = now()
    paced(250, 25, lambda n: clients[n % 200].ask(timeout=4))
    require(not idle.was_closed(), "the drain ended early")
    times = [receipt.time - began for receipt in mesh.receipts if receipt.origin == "a"]
    spans = [sum(start < moment <= start + 5 for moment in times) for start in range(8, 20)]
    with excused_if(min(spans) >= 0.8 * 5 * 60):  # a second between two waves of guests
        assert min(spans) >= 0.95 * 5 * 60


@pytest.mark.open_bug("newcomers are let in by an average, and some then find no room")
def test_excess_newcomers_are_refused_at_the_handshake():
    mesh = three_origins(40)
    answers = tally(paced(250, 15, lambda _: mesh.ask(timeout=4))[250 * 5:])
    require(answers.get("refused"), "nobody was refused")
    with excused_if(answers.get("503 over_cap", 0) <= 0.15 * answers["refused"]):
        assert answers.get("503 over_cap", 0) <= 0.01 * answers["refused"]
    assert set(answers) <= {"200", "503 over_cap", "refused"}
