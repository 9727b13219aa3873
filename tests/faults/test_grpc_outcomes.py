"""The ledger and the choice of a server go by a gRPC call's own status, wherever that stands."""
import collections
from pathlib import Path

import pytest

from rig.http2 import GRPC_SERVER, channel, http2_mesh, node, outcome, ran
from rig.shell import paced, require, until

STILL_RUNNING = "ABORTED key_running"


def keyed(method, request, kind="unary_unary", token="fresh"):
    """A call with the key order-7, on a new channel."""
    with channel() as rpc:
        def call():
            result = getattr(rpc, kind)(f"/Payments/{method}")(
                request, metadata=[("idempotency-key", "order-7"), ("authorization", token)], timeout=20)
            return list(result) if kind.endswith("stream") else result
        return outcome(call)


def retried(call):
    """Its outcome once the attempt before it has ended."""
    return (until(lambda: (got := call()) != STILL_RUNNING and [got], 10) or [STILL_RUNNING])[0]


BREAKS_OFF = """
const [origin, method, ...sizes] = process.argv.slice(2), session = require('http2').connect(origin), cancel = new AbortController();
const message = size => {
  const bytes = Buffer.alloc(5 + +size, 'ayp');
  bytes.writeUIntBE(+size, 0, 5);
  return bytes;
};
session.request({':method': 'POST', ':path': '/Payments/' + method, 'content-type': 'application/grpc', te: 'trailers',
                 'idempotency-key': 'order-7', authorization: 'fresh'}, {signal: cancel.signal})
  .on('error', () => {}).on('close', () => session.close()).resume()
  .write(Buffer.concat(sizes.map(message)), () => setTimeout(() => cancel.abort(), 1500));
"""


def test_a_long_unary_call_that_is_broken_off_behind_its_message_runs_once():
    http2_mesh(GRPC_SERVER)
    require(node(BREAKS_OFF, "PaySlowly", 300_000) == "", "the client failed")
    retry = retried(lambda: keyed("PaySlowly", b"pay" * 100_000))
    # The retry runs only if the first attempt was cancelled before it left. It then ends later than the first would.
    assert retry == "UNKNOWN key_outcome_lost" or (retry, ran()) == (b"paid", ["paid order-7"])
    assert ran() in ([], ["paid order-7"])


def test_an_upload_that_is_broken_off_behind_a_payment_keeps_its_key():
    http2_mesh(GRPC_SERVER)
    require(node(BREAKS_OFF, "Upload", 3, 300_000) == "" and until(ran, 10), "the first record did not run")
    assert retried(lambda: keyed("Upload", iter([b"pay", b"pay" * 100_000]), "stream_unary")) == "UNKNOWN key_outcome_lost"
    assert ran() == ["paid order-7"]


def test_the_rejection_of_a_long_upload_is_replayed():
    http2_mesh(GRPC_SERVER)
    records = [b"pay", b"bad"] + [bytes(30_000)] * 400
    assert [retried(lambda: keyed("Upload", iter(records), "stream_unary")) for _ in range(2)] == ["INVALID_ARGUMENT"] * 2
    assert ran() == ["paid order-7"]


def test_unauthenticated_behind_metadata_leaves_the_key_unused():
    http2_mesh(GRPC_SERVER)
    require(keyed("Pay", b"metadata first", token="expired") == "UNAUTHENTICATED", "the expired token was taken")
    assert retried(lambda: keyed("Pay", b"metadata first")) == b"paid"


@pytest.mark.parametrize("padding", [0, 20], ids=["short", "long"])
def test_unauthenticated_amid_an_accepted_upload_uses_the_key(padding):
    http2_mesh(GRPC_SERVER)
    records = [b"pay", *[bytes(30_000)] * padding, b"late", *[bytes(30_000)] * padding]
    assert [retried(lambda: keyed("Upload", iter(records), "stream_unary")) for _ in range(2)] == ["UNAUTHENTICATED"] * 2
    assert ran() == ["paid order-7"]


def test_unauthenticated_behind_a_message_uses_the_key():
    http2_mesh(GRPC_SERVER)
    assert [retried(lambda: keyed("PayThenExpire", b"", "unary_stream")) for _ in range(2)] == ["UNAUTHENTICATED"] * 2
    assert ran() == ["paid order-7"]


@pytest.mark.parametrize("status", ["UNAVAILABLE", "ABORTED"])
def test_a_repeat_that_is_told_to_wait_leaves_the_key_lost(status):
    http2_mesh(GRPC_SERVER, lines="repeat_lost = true\n[gateway]\napplication_timeout_s = 2\n")

    def pay():
        return retried(lambda: keyed("PayOnce", status.encode()))
    require((early := [pay(), pay()]) == ["DEADLINE_EXCEEDED application_timeout", status], early)
    Path("finish").touch()
    require(until(ran, 10), "the payment did not end")
    assert pay() == b"paid"


@pytest.mark.parametrize("request_", [b"500", b"metadata first"], ids=["head", "trailers"])
def test_resolve_frees_a_key_whose_stored_answer_is_an_error(request_):
    mesh = http2_mesh(GRPC_SERVER)
    Path("broken").touch()
    require(keyed("Pay", request_) == "UNAVAILABLE", "the server did not fail")
    Path("broken").unlink()
    require(retried(lambda: keyed("Pay", request_)) == "UNAVAILABLE", "the error was not stored")
    said = mesh.ctl("ledger resolve order-7 not-run")
    assert (said.code, keyed("Pay", request_)) == (0, b"paid"), said.text


def test_a_server_that_fails_at_once_gets_no_more_than_its_share():
    http2_mesh(*[GRPC_SERVER] * 3, f"{GRPC_SERVER} --broken")
    pay = channel().unary_unary("/Payments/Pay")
    outcomes = collections.Counter(paced(80, 10, lambda n: outcome(lambda: pay(b"", metadata=[("idempotency-key", f"order-{n}")], timeout=10))))
    assert outcomes[b"paid"] >= 600, outcomes
