"""Callers of the API that stay within its limits stop neither the sites nor the writers."""
import time
from pathlib import Path

from rig.client import tally
from rig.mesh import Mesh
from rig.network import link
from rig.shell import background, now, paced, require, together, until
from test_api_bounds import USERS, user


def read_at_once(mesh, paths):
    """One GET on each connection. Returns the sockets, which must stay open."""
    socks = [user(mesh, "viewer").connect() for _ in paths]
    for sock, path in zip(socks, paths):
        sock.sendall(f"GET {path} HTTP/1.1\r\nHost: a\r\n\r\n".encode())
    return socks


def test_a_reader_of_counts_withdraws_no_site():
    mesh = Mesh(sites={"s1": [link(1)], "s2": [link(2)]}, extra=USERS).up()
    Path("feed.txt").write_text("".join(f"{11 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.7\n" for n in range(600000)))
    mesh.must("rules sync trial feed.txt count")
    require(len(mesh.router.routes()) == 2, "a site does not announce")
    socks = read_at_once(mesh, [f"/v1/nodes/{site}/v1/filter/counts" for site in mesh.sites] * 200)
    samples = paced(10, 15, lambda n: (len(mesh.router.routes()), mesh.ask(key=f"pay-{n}", timeout=2)))
    dark_s, answers = sum(routes == 0 for routes, _ in samples) / 10, tally(answer for _, answer in samples)
    print(f"after {len(socks)} calls, no site announced for {dark_s} s; payments: {answers}")
    assert (dark_s, answers) == (0, {"200": 150})


def test_a_reader_of_the_history_keeps_no_writer_waiting():
    mesh = Mesh(extra=USERS).up()

    def write(n):
        admin = user(mesh, "admin")
        return [admin.ask("/v1/rules/changes", body=f"drop 11.0.{n}.{i}".encode()).status for i in range(200)]
    require(all(statuses == [200] * 200 for statuses in together(write, range(50))), "a write failed")
    for sock in read_at_once(mesh, ["/v1/rules/history?limit=10000"] * 500):
        background(lambda sock: sock.settimeout(None) or sock.recv(1) and sock.close(), sock)
    time.sleep(0.5)
    began = now()
    require(until(lambda: mesh.ctl("rules add drop 192.0.2.1").code == 0, 200), "no write succeeds")
    took = now() - began
    print(f"the write took {took:.1f} s")
    assert took < 5


def test_refused_calls_do_not_use_up_the_api():
    """Each call gets 400. Its body is JSON but no object."""
    mesh = Mesh(extra=USERS).up()
    admin = user(mesh, "admin")
    answers = tally(admin.ask("/v1/rules/resume", body=b"null") for _ in range(10000))
    require(answers == {"400": 10000}, answers)
    admin.close()
    code, said = mesh.ctl("rules add drop 192.0.2.1")
    assert code == 0, said
