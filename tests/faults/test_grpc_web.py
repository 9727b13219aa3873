"""The tags and lengths of protobuf in both forms of grpc-web."""
import base64

import pytest

from rig.mesh import Mesh
from rig.shell import require


def string(field, text):
    return bytes([field << 3 | 2, len(text)]) + text


def frame(message, flags=0):
    return bytes([flags]) + len(message).to_bytes(4, "big") + message


def call(mesh, form, message):
    """The message as the client decodes it."""
    is_text = form == "text"
    frames = [frame(message), frame(b"grpc-status:0\r\n", 0x80)]

    def handle(request):
        request.read_body()
        request.answer(200, None, {"Content-Type": "application/grpc-web-text+proto" if is_text else "application/grpc-web+proto"})
        for one in frames:
            request.chunk(base64.b64encode(one) if is_text else one)
        request.chunk(b"")
    mesh.handle_with(handle)
    answer = mesh.ask("/pay.Payments/Get")
    require(answer.status == 200, answer.label)
    body = b"".join(base64.b64decode(answer.body[at:at + 4]) for at in range(0, len(answer.body), 4)) if is_text else answer.body
    return body[5:5 + len(message)]


@pytest.mark.parametrize("form", ["binary", "text"])
def test_an_address_does_not_pass_beside_a_tag_or_a_length(form):
    mesh = Mesh().up()
    address = mesh.address["app-a"].encode()
    require(address not in call(mesh, form, string(1, address) + string(2, b"EUR")), "it passed in field 1 too")
    messages = {"before a number in field 6": string(5, address) + b"\x30\x07",
                "before a string in field 6": string(5, address) + string(6, b"EUR"),
                "before a number in field 7": string(5, address) + b"\x38\x01",
                "opening a string of 50 bytes": string(1, (address + b":8080 refused the connection").ljust(50, b"!"))}
    assert [name for name, message in messages.items() if address in call(mesh, form, message)] == []


@pytest.mark.parametrize("form", ["binary", "text"])
def test_a_customers_address_and_the_amount_behind_it_are_unchanged(form):
    """With the application at 10.0.0.40, the customer's 10.0.0.4 stands before the tag of field 6, which is the byte "0"."""
    mesh = Mesh(extra='[gateway.service.payments]\nhidden_addresses = ["10.0.0.40"]\n').up()
    message = string(1, b"ch_1") + string(5, b"10.0.0.4") + b"\x30\xf4\x03"
    assert call(mesh, form, message) == message


@pytest.mark.parametrize("form", ["binary", "text"])
def test_a_mask_keeps_the_next_tag(form):
    """The tag of a string in field 6 is the byte "2". A mask turns it into "0", which is a number's, and the message no longer parses."""
    mesh = Mesh(extra='[gateway.service.payments]\nhidden_addresses = ["10.0.0.42"]\n').up()
    message = string(5, b"10.0.0.4") + string(6, b"settled")
    assert call(mesh, form, message) == message
