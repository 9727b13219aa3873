"""Base64 may be signed, so it arrives whole or not at all, wherever in an answer it stands."""
import base64
import gzip
import hmac
from contextlib import suppress

from rig.client import request_bytes
from rig.mesh import Mesh
from rig.shell import require, until

OK, EMPTY = b"HTTP/1.1 200 OK\r\nConnection: close\r\n", b"Content-Length: 0\r\n\r\n"
UPGRADE = b"Connection: Upgrade\r\nUpgrade: websocket\r\n"


def sized(body):
    return b"Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body)


PLACES = {
    "body": lambda word: OK + sized(b'{"token": "%s"}' % word),
    "gzip": lambda word: OK + b"Content-Encoding: gzip\r\n" + sized(gzip.compress(word, 0)),
    "cookie": lambda word: OK + b"Set-Cookie: session=%s; Secure\r\n" % word + EMPTY,
    "reason": lambda word: OK.replace(b"OK", word) + EMPTY,
    "trailer": lambda word: OK + b"Transfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\nReceipt: %s\r\n\r\n" % word,
    "hint": lambda word: b"HTTP/1.1 103 Early Hints\r\nLink: </a?%s>\r\n\r\n" % word + OK + EMPTY,
}


def token(address):
    def word(data):
        return base64.urlsafe_b64encode(data).rstrip(b"=")
    signed = word(b'{"alg":"HS256"}') + b"." + word(b'{"iss":"http://%s"}' % address.encode())
    return signed + b"." + word(hmac.digest(b"key", signed, "sha256"))


def received(mesh, request, answer):
    mesh.handle_with(lambda asked: (asked.read_body(), asked.wfile.write(OK + EMPTY if asked.command == "OPTIONS" else answer), asked.hang_up()))
    sock, data = mesh.client().connect(), b""
    sock.sendall(request)
    with suppress(ConnectionResetError):
        while part := sock.recv(4096):
            data += part
    return data


def pay(mesh, key, answer=b""):
    return received(mesh, request_bytes(key=key, headers={"Connection": "close", "TE": "trailers"}), answer)


def test_a_signed_token_that_names_an_address_is_withheld_and_its_payment_runs_once():
    mesh = Mesh().up()
    clean, named = token("10.0.0.99"), token(mesh.address["app-a"])

    def has_kept_outcome(place):
        """An early hint is no part of the stored response."""
        retry = pay(mesh, place)
        assert named[:20] not in retry, place
        return b"Idempotent-Replayed" in retry if place == "hint" else retry.startswith(b"HTTP/1.1 409") and b"key_answer_withheld" in retry
    for place, write in PLACES.items():
        assert clean in pay(mesh, f"clean-{place}", write(clean)), place
        answer = pay(mesh, place, write(named))
        assert answer.startswith(b"HTTP/1.1 502") and named[:20] not in answer, place
        assert has_kept_outcome(place), place
    mesh.kill("a1")
    mesh.start("a1")
    mesh.handle_with(lambda request: (request.read_body(), request.answer()))
    mesh.await_service()
    for place in PLACES:
        assert until(lambda: has_kept_outcome(place), 10), place
        assert mesh.runs(place) == 1, place


def test_a_stored_token_whose_address_has_become_hidden_is_not_replayed():
    mesh, word = Mesh().up(), token("10.0.0.99")
    stored = [place for place in PLACES if place != "hint"]
    for place in stored:
        require(word in pay(mesh, place, PLACES[place](word)) and word in pay(mesh, place), f"no replay of the {place}")
    mesh.extra = '[gateway.service.payments]\nhidden_addresses = ["10.0.0.99"]\n'
    mesh.init()
    mesh.reload()
    require(until(lambda: word not in pay(mesh, None, PLACES["body"](word)), 10), "the address is not hidden")
    for place in stored:
        assert b"key_answer_withheld" in pay(mesh, place), place
        assert mesh.runs(place) == 1, place


def test_a_websocket_ends_before_a_token_that_names_an_address():
    mesh = Mesh().up()
    request = b"GET / HTTP/1.1\r\nHost: pay.example\r\n" + UPGRADE + b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"

    def carried(opcode, word):
        return received(mesh, request, b"HTTP/1.1 101 Switching Protocols\r\n" + UPGRADE + b"\r\n" + bytes([0x80 | opcode, len(word)]) + word)
    clean, named = token("10.0.0.99"), token(mesh.address["app-a"])
    for opcode in (1, 2, 9):  # text, binary and ping
        assert clean in carried(opcode, clean), opcode
        assert named[:20] not in carried(opcode, named), opcode
