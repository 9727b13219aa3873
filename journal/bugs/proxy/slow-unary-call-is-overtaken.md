# A unary gRPC call was overtaken by the next one

**Found by** a model tester. A client 40 ms away sent an unkeyed call of 100 KB, and then a small one. The server ran the second first, in 6 of 6 tries.

**Cause.** An unkeyed call that has not ended within 20 ms is taken for a stream, and passes its turn with its head.

**Fix.** It is not fixed yet.

**Test.** `test_a_unary_call_that_takes_a_round_trip_to_arrive_is_not_overtaken` in `tests/faults/test_http2_overtaking.py` is expected to fail. Its client pauses within the message, in place of a distant line.
