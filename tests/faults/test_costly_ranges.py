"""One address has much of a long file searched and receives little of it, while others pay."""
import contextlib
import os
import socket
import struct
import threading
import time
from pathlib import Path

from rig.client import request_bytes
from rig.mesh import Mesh, Service
from rig.shell import background, require, spawn, until
from test_costly_requests import ATTACKER, NGINX, ONE_SHARD, assert_payments_are_on_time


def mesh_with_a_long_file(**settings):
    mesh = Mesh(cap=1000, own_applications=True, **settings)
    Path("orders.txt").write_text("2027-01-08,order 12345,10.50,EUR\n" * 900_000)
    Path("nginx.conf").write_text(NGINX.replace('return 200 "ok";', 'location /orders.txt { root .; error_page 405 =200 $uri; } location / { return 200 "ok"; }'))
    spawn("nginx", f"nginx -p {Path.cwd()} -c nginx.conf", "app-a")
    return mesh.up()


def test_ranges_far_into_a_file_make_nobody_late():
    mesh, is_over = mesh_with_a_long_file(), threading.Event()

    def fetch(client):
        return client.ask("/orders.txt", method="GET", headers={"Range": "bytes=29000000-29000001"}, timeout=60)

    def flood():
        client = mesh.client(ATTACKER)
        while not is_over.wait(0.25):
            fetch(client)
    require(fetch(mesh.client(ATTACKER)).body == b"EU", "the range was not served")
    for _ in range(200):
        background(flood)
    try:
        require(until(lambda: mesh.metrics("a1")["proxy_requests_in_flight"] >= 100, 20), "the searches did not begin")
        time.sleep(5)
        assert_payments_are_on_time(mesh, "pay")
    finally:
        is_over.set()


def test_downloads_that_are_given_up_at_once_make_nobody_late():
    mesh, is_over = mesh_with_a_long_file(), threading.Event()

    def flood():
        while not is_over.wait(0.25):
            with contextlib.suppress(OSError), mesh.client(ATTACKER).connect() as link:
                link.sendall(request_bytes("/orders.txt", body=b"", method="GET"))
                link.recv(1)
    for _ in range(400):
        background(flood)
    try:
        time.sleep(6)
        assert_payments_are_on_time(mesh, "pay")
    finally:
        is_over.set()


def test_keyed_exports_that_are_given_up_make_nobody_late():
    """The ledger awaits the end of each, so they are read on."""
    mesh, is_over = mesh_with_a_long_file(services=[Service(port=443, tls="tls")], extra=ONE_SHARD), threading.Event()

    def flood(n):
        time.sleep(n / 100)
        while not is_over.wait(1):
            with contextlib.suppress(OSError), mesh.client(ATTACKER).connect() as link:
                link.sendall(request_bytes("/orders.txt", key=os.urandom(8).hex()))
                time.sleep(0.3)
                link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    for n in range(100):
        background(flood, n)
    try:
        time.sleep(8)
        assert_payments_are_on_time(mesh, "pay")
    finally:
        is_over.set()
