"""Clients on the outside, on Python's own HTTP and TLS."""
import collections
import http.client
import itertools
import json
import os
import select
import socket
import ssl
import time
from typing import NamedTuple

from .network import SERVICE, SERVICE_IPV6
from .shell import inside, now

http.client._MAXHEADERS = 1000
turns = itertools.count()
ANONYMOUS = {"X-API-Key": None}


class Answer(NamedTuple):
    """A failure has status 0, and `failure` is "refused" (no connection), "reset", "closed" or "timeout"."""
    status: int
    headers: http.client.HTTPMessage
    body: bytes
    took: float
    failure: str = ""

    @property
    def label(self):
        """Such as "200", "200 replay", "409 key_running" or "reset"."""
        name = self.headers["Seawall-Status"] or ("replay" if "Idempotent-Replayed" in self.headers else "")
        return self.failure or f"{self.status} {name}".strip()

    @property
    def receipt(self):
        return json.loads(self.body.partition(b"\n")[0])


def tally(answers):
    return dict(collections.Counter(answer.label for answer in answers))


def tls_context(trusted="tls", identity=None):
    """The names are those given to certificate()."""
    context = ssl.create_default_context(cafile=f"{trusted}.pem")
    if identity:
        context.load_cert_chain(f"{identity}.pem", f"{identity}.key")
    return context


def fields_of(key, headers):
    """A keyed request has a credential, so that it can be repeated from any address. A header of None is left out."""
    fields = ({"Idempotency-Key": key, "X-API-Key": "merchant"} if key else {}) | dict(headers)
    return {name: value for name, value in fields.items() if value is not None}


def request_bytes(path="/pay", key=None, body=b"amount=500", method="POST", headers=()):
    """For pipelining, and for sending a request in parts."""
    fields = {"Host": "pay.example", "Content-Length": len(body)} | fields_of(key, headers)
    return "".join([f"{method} {path} HTTP/1.1\r\n", *(f"{name}: {value}\r\n" for name, value in fields.items()), "\r\n"]).encode("latin1") + body


class Client:
    """One keep-alive connection, opened again when the last has closed. Without a source, each client has a network of its own.

    It uses IPv6 if its source does, with `ipv6`, or if it has no source and FAMILY is ipv6.
    """

    def __init__(self, source=None, port=80, tls=None, source_port=0, address=SERVICE, host="client", ipv6=None):
        turn = next(turns)
        if ipv6 is None:
            ipv6 = ":" in source if source else os.environ.get("FAMILY") == "ipv6" and (host, address) == ("client", SERVICE)
        if ipv6:
            source, address = source or f"3fff:{turn % 4096:x}:{turn // 4096:x}::2", SERVICE_IPV6 if address == SERVICE else address
        self.source = source or (f"100.{96 + turn // 256 % 32}.{turn % 256}.2" if host == "client" else "")
        self.target, self.tls, self.source_port, self.host, self.sock = (address, port), tls, source_port, host, None

    def connect(self, timeout=10):
        """Returns the socket, or raises OSError."""
        with inside(self.host):
            raw = socket.socket(socket.AF_INET6 if ":" in self.target[0] else socket.AF_INET)
        raw.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        raw.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        raw.bind((self.source, self.source_port))
        raw.settimeout(timeout)
        raw.connect(self.target)
        self.sock = self.tls.wrap_socket(raw, server_hostname="pay.example") if self.tls else raw
        return self.sock

    def close(self):
        if self.sock:
            self.sock.close()
        self.sock = None

    def was_closed(self):
        """Whether the other end has closed or reset it."""
        poll = select.poll()
        poll.register(self.sock, select.POLLRDHUP)
        return bool(poll.poll(0))

    def ask(self, path="/pay", key=None, body=b"amount=500", method="POST", headers=(), timeout=10):
        """`body` may be an iterable of parts, with a Content-Length among the headers."""
        began, link = now(), http.client.HTTPConnection("pay.example")
        try:
            link.sock = self.sock or self.connect(timeout)
            link.sock.settimeout(timeout)
            link.request(method, path, None if method in ("GET", "HEAD") else body, fields_of(key, headers))
            answer = link.getresponse()
            body = answer.read()
            self.sock = link.sock
            return Answer(answer.status, answer.headers, body, now() - began)
        except (OSError, http.client.HTTPException) as error:
            failure = ("timeout" if isinstance(error, TimeoutError) else "refused" if not self.sock
                       else "closed" if isinstance(error, (http.client.HTTPException, ssl.SSLEOFError)) else "reset")
            self.close()
            return Answer(0, http.client.HTTPMessage(), b"", now() - began, failure)

    def ask_past_refusals(self, *arguments, **settings):
        """Repeats a request that a stall of the machine gets refused, but not one whose connection fails."""
        limit = now() + 60
        while (answer := self.ask(*arguments, **settings)).status == 503 and now() < limit:
            time.sleep(0.5)
        return answer

    def ask_once(self, *arguments, **settings):
        answer = self.ask(*arguments, **settings)
        self.close()
        return answer


class Pool:
    """A merchant's connection pool, which takes the connection that was used last."""

    def __init__(self, **settings):
        self.settings, self.free = {"source": Client().source} | settings, []

    def ask(self, *arguments, **settings):
        try:
            client = self.free.pop()
        except IndexError:
            client = Client(**self.settings)
        if client.sock and client.was_closed():
            client.close()
        answer = client.ask(*arguments, **settings)
        self.free.append(client)
        return answer
