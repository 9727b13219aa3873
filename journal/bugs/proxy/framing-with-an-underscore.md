# `Transfer_Encoding` smuggled requests into eventlet

**Found by** a model tester. The gateway framed a body by its length and passed the header on. eventlet ended the body at its `0` chunk and ran the rest, past the rules and the ledger.

**Cause.** Names were compared in three ways: exactly for framing, with `_` as `-` for rules, and with all punctuation folded for forwarding headers.

**Fix.** `reads_as` is the [one folded form](../../decisions/proxy/one-reading.md). Any other spelling of a framing header gets 400, and is removed from trailers.

**Tests.** `AmbiguousFramingIsRefused` and test_readings.py.
