"""A passthrough connection acknowledges only what it will deliver, and never hangs."""
import collections
import contextlib
import select
import signal
import socket
import threading
import time

import pytest

from rig.links import deliver, read_slowly, start_with_links, unacknowledged
from rig.network import SERVICE, drop, stop_dropping
from rig.shell import background, inside, paced, require, sh, together, until

FIVE_LINKS = "[gateway.service.link]\nmax_connections = 5\n"


@pytest.mark.both_tcps
def test_an_excess_connection_is_reset_with_nothing_acknowledged():
    """In half a second 200 clients each send a message and half-close, at a cap of 50. Every other message takes several segments."""
    read = set()

    def send(number):
        message = b"%4d" % number * (1000 if number % 2 else 1)
        with contextlib.suppress(ConnectionError), mesh.client(service=1).connect(20) as link:
            link.sendall(message)
            try:
                with contextlib.suppress(OSError):
                    link.shutdown(socket.SHUT_WR)
                link.recv(1)
                return "served" if message in read else "lost"
            except ConnectionError:
                return "refused after its handshake" if unacknowledged(link) >= len(message) else "half accepted"
        return "refused"
    mesh = start_with_links(lambda peer: read.add(peer.makefile("rb").read()), cap=50)
    results = collections.Counter(paced(400, 0.5, send))
    require(20 <= results["served"] < 200, results)
    assert results["lost"] == results["half accepted"] == 0, results


def test_urgent_data_arrives_with_its_mark_in_both_directions():
    def send(sock):
        sock.sendall(b"ABOR")
        sock.send(b"!", socket.MSG_OOB)
        sock.sendall(b"QUIT")

    def receive(sock):
        sock.settimeout(None)
        urgent = sock.recv(1, socket.MSG_OOB) if select.select([], [], [sock], 10)[2] else b""
        sock.settimeout(10)
        return urgent + sock.makefile("rb").read(8)

    def serve(peer):
        if peer.recv(1):
            send(peer)
            read.append(receive(peer))
    read = []
    link = start_with_links(serve).client(service=1).connect()
    link.sendall(b"?")
    assert receive(link) == b"!ABORQUIT"
    send(link)
    assert until(lambda: read, 20) == [b"!ABORQUIT"]


def test_a_slow_client_gets_all_that_its_server_saw_acknowledged():
    """The client's heartbeats draw a reset from the server, which has closed."""
    report = b"r" * 1_500_000
    link = start_with_links(lambda peer: peer.recv(1) and deliver(peer, report)).client(service=1).connect(30)
    link.sendall(b"?")
    assert len(read_slowly(link, b".")) == len(report)


def test_an_upload_behind_the_servers_half_close_arrives_from_a_client_with_an_unscaled_window():
    uploads = []

    def serve(peer):
        if peer.recv(1):
            for _ in range(4):
                peer.sendall(b"r" * 2000)
                time.sleep(0.1)
            peer.shutdown(socket.SHUT_WR)
            uploads.append(len(peer.makefile("rb").read(100_000)))

    def upload(number):
        with inside("client"):
            link = socket.socket()
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        link.settimeout(60)
        link.bind((f"100.64.{number}.1", 0))
        link.connect((SERVICE, 7000))
        link.sendall(b"?")
        require(len(link.makefile("rb").read()) == 8000, "the server's answer did not come")
        time.sleep(0.2)
        background(link.sendall, b"u" * 100_000)
        return link
    start_with_links(serve)
    links = together(upload, range(30))
    until(lambda: len(uploads) == len(links), 20)
    assert uploads == [100_000] * len(links)


def test_a_half_closed_link_without_sack_outlives_a_short_loss_of_its_acknowledgements():
    replies, has_asked, may_send = [], threading.Event(), threading.Event()

    def serve(peer):
        if peer.recv(4):
            has_asked.set()
            may_send.wait()
            peer.sendall(b"r" * 38000)
            peer.shutdown(socket.SHUT_WR)
            replies.append(peer.recv(100))
    mesh = start_with_links(serve)
    sh("sysctl -qw net.ipv4.tcp_sack=0", "client")
    link = mesh.client(service=1).connect(20)
    deliver(link, b"GET\n")
    require(has_asked.wait(10), "the link did not work")
    drop("router", "tcp dport 7000", "forward")
    may_send.set()
    time.sleep(1.5)
    stop_dropping("router")
    require(len(link.makefile("rb").read()) == 38000, "the server's answer did not come")
    link.sendall(b"received")
    assert until(lambda: replies, 20) == [b"received"]


@pytest.mark.parametrize("host, packets, hook", [("router", "tcp dport 7000 tcp flags == ack", "forward"),
                                                 ("a1", "meta l4proto udp iifname back", "input")], ids=["line", "backhaul"])
def test_a_client_whose_handshake_loses_its_last_packet_is_greeted(host, packets, hook):
    def is_answered():
        with contextlib.suppress(ConnectionResetError):
            return link.recv(100) == b"220 ready\r\n"
        return host == "a1"  # a gateway that is cut off for long is taken for dead
    mesh = start_with_links(lambda peer: (peer.sendall(b"220 ready\r\n"), peer.recv(1)))
    drop(host, packets, hook)
    link = mesh.client(service=1).connect(20)
    time.sleep(0.2)
    stop_dropping(host)
    assert is_answered()


def fill_service(half_closes):
    """Returns the mesh, links that hold all of the service's places, and a function that tries to open another."""
    def serve(peer):
        if peer.recv(1):
            peer.sendall(b"!")
            if half_closes:
                peer.shutdown(socket.SHUT_WR)
            peer.makefile("rb").read()

    def open_link():
        with contextlib.suppress(OSError):
            link = mesh.client(service=1).connect(3)
            return link.send(b"?") and link.recv(1) and link
    mesh = start_with_links(serve, extra=FIVE_LINKS)
    links = [require(until(open_link, 10), "a link did not work") for _ in range(5)]
    time.sleep(1)
    return mesh, links, open_link


def test_half_closed_links_that_were_reset_in_a_gateways_pause_give_their_places_back():
    def sends(link):
        with contextlib.suppress(OSError):
            return link.send(b"more")
    mesh, links, open_link = fill_service(half_closes=True)
    mesh.signal_all("a1", signal.SIGSTOP)
    require(until(lambda: not any([sends(link) for link in links]), 20, 0.5), "the clients were not reset")
    mesh.signal_all("a1", signal.SIGCONT)
    assert until(open_link, 40, 1)


@pytest.mark.sleeps
def test_links_that_were_reset_while_their_gateway_was_long_cut_off_give_their_places_back():
    mesh, links, open_link = fill_service(half_closes=False)
    drop("a1", "meta l4proto udp iifname back", "input")
    drop("a1", "meta l4proto udp oifname back", "output")
    time.sleep(130)
    require(all(link.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) for link in links), "the clients were not reset")
    stop_dropping("a1")
    require(until(lambda: mesh.ask(timeout=2).status == 200, 30), "the gateway did not return")
    assert until(open_link, 50, 1)
