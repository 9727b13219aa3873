"""A gateway or a site that is offered more than it can do."""
import collections
import contextlib
import itertools
import signal
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig.client import tls_context
from rig.mesh import Mesh, Service
from rig.network import SERVICE
from rig.shell import background, now, paced, require, sh, together, until


def client_hello():
    outgoing = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        tls_context().wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname="pay.example").do_handshake()
    return outgoing.read()


def is_greeted(sock):
    """False if it was refused. A wait in vain raises."""
    try:
        return sock is not None and sock.recv(1) != b""
    except ConnectionError:
        return False


def mesh_with_slow_handshakes(settings=""):
    """With this key a handshake takes some 20 times as long as a client needs to ask for one."""
    sh("openssl req -x509 -newkey rsa:4096 -nodes -subj /CN=tls "
       f"-addext subjectAltName=IP:{SERVICE},DNS:pay.example -keyout tls.key -out tls.pem")
    return Mesh(services=[Service(port=443, tls="tls")], extra=f"[gateway]\nworkers = 1\n{settings}").up()


def test_a_crowd_of_handshakes_is_refused_in_part_while_open_connections_are_served():
    mesh = mesh_with_slow_handshakes()
    regular, hello, crowd = mesh.client(), client_hello(), []
    require(regular.ask().status == 200, "the first payment failed")
    for _ in range(2000):
        crowd.append(mesh.client())
        crowd[-1].tls = None
        with contextlib.suppress(ConnectionError):
            crowd[-1].connect(60).sendall(hello)
    answer = regular.ask(timeout=60)
    greeted = sum(is_greeted(client.sock) for client in crowd)
    assert 0 < greeted < 1500
    assert answer.status == 200
    assert until(lambda: all(mesh.ask().status == 200 for _ in range(20)), 60)


def test_partners_and_regulars_get_new_connections_while_handshakes_take_all_of_the_cpu():
    def knock():
        began, crowd = now(), collections.deque()
        for number in itertools.count():
            if is_over.wait(began + number / 800 - now()):
                return
            crowd.append(mesh.client(f"100.{96 + number // 50_000}.{number % 250}.{2 + number // 250 % 200}"))
            crowd[-1].tls = None
            with contextlib.suppress(OSError):
                crowd[-1].connect(5).sendall(hello)
            if len(crowd) > 1600:
                crowd.popleft().close()

    def ask(source):
        began = now()
        return mesh.client(source).ask_once(timeout=10).status == 200, now() - began

    known = {"partner": "100.80.0.7", "regular": "100.81.0.7"}
    mesh, hello, is_over = mesh_with_slow_handshakes(f'partners = ["{known["partner"]}/32"]\n'), client_hello(), threading.Event()
    paced(4, 10, lambda _: ask(known["regular"]))
    background(knock)
    try:
        require(until(lambda: mesh.ask(timeout=4).failure == "refused", 20), "no stranger was refused")
        time.sleep(3)
        results = together(lambda source: paced(4, 10, lambda _: ask(source)), [*known.values(), None])
    finally:
        is_over.set()
    served = {}
    for name, asked in zip([*known, "strangers"], results):
        served[name] = sum(is_served for is_served, _ in asked) / len(asked)
        print(f"{name}: {served[name]:.0%} served, {sum(ok and took < 1 for ok, took in asked) / len(asked):.0%} within 1 s")
    assert served["partner"] == 1 and served["regular"] >= 0.95
    require(served["strangers"] < 0.9, "the gateway was not short of CPU")


def test_a_site_short_of_cpu_refuses_syns_and_keeps_its_open_connections():
    mesh, answers, is_over = Mesh(cap=5000).up(), [], threading.Event()
    clients = [mesh.client() for _ in range(60)]
    require(all(client.ask().status == 200 for client in clients), "a client was not served")

    def keep_asking(client):
        while not is_over.wait(0.05):
            answers.append(client.ask(timeout=60))

    def starve():
        while not is_over.wait(0.02):
            mesh.processes["s1"].send_signal(signal.SIGSTOP)
            time.sleep(0.3)
            mesh.processes["s1"].send_signal(signal.SIGCONT)

    with ThreadPoolExecutor(len(clients) + 1) as pool:
        work = [pool.submit(starve), *(pool.submit(keep_asking, client) for client in clients)]
        try:
            assert until(lambda: mesh.ask(timeout=1).failure == "refused", 30)
            assert until(lambda: mesh.metrics("s1")["filter_cpu_refused_share"] > 0, 30)
        finally:
            is_over.set()
    for done in work:
        done.result()
    assert {answer.label for answer in answers} == {"200"}
    assert until(lambda: all(mesh.ask().status == 200 for _ in range(20)), 10)
