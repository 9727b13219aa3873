"""Harmless gRPC streams meet limits that are meant for uploads and floods."""
import queue

from rig.frames import DATA, END_STREAM, FrameClient, call_head, frame, grpc_message
from rig.http2 import GRPC_SERVER, channel, http2_mesh, outcome
from rig.shell import require


def test_idle_grpc_streams_are_not_counted_as_uploads():
    http2_mesh(GRPC_SERVER, cap=100)
    echo, streams, greetings = channel().stream_stream("/Payments/Echo"), [], []
    for _ in range(11):
        messages = queue.Queue()
        messages.put(b"hello")
        streams.append(echo(iter(messages.get, None), timeout=60))
        greetings.append(outcome(lambda: next(streams[-1])))
    assert greetings == [b"hello"] * 11


def test_records_on_their_way_to_a_rejected_upload_are_no_flood():
    """As grpc-go does, the client gives each record a frame. It stays within the stream's window."""
    client = FrameClient(http2_mesh(GRPC_SERVER))
    client.send(call_head(1, "/Payments/Upload") + frame(DATA, 0, 1, grpc_message(b"bad")))
    require(client.read_until(lambda: 1 in client.ended), "the upload was not rejected")
    client.send(frame(DATA, 0, 1, grpc_message(b"entry")) * 6000)
    client.send(call_head(3, "/Payments/Pay") + frame(DATA, END_STREAM, 3, grpc_message(b"500")))
    client.read_until(lambda: 3 in client.ended)
    assert (client.goaway, client.bodies.get(3)) == (None, grpc_message(b"paid"))
