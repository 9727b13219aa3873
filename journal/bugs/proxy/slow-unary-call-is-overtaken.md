# A unary gRPC call was overtaken by the next one

**Found by** a model tester. A client 40 ms away sent an unkeyed call of 100 KB, and then a small one. The server ran the second first, in 6 of 6 tries.

**Cause.** An unkeyed call that has not ended within 20 ms is taken for a stream, and passes its turn with its head.

**Fix.** A call whose first message has begun is never taken for a stream until that message is whole, or over 256 KiB. One with no message yet gets two more of its client's round trips, since the first TLS record may need them.

**Cost.** A stream whose server speaks first starts two round trips later, and at most 0.5 s.

**Test.** `test_a_unary_call_that_takes_a_round_trip_to_arrive_is_not_overtaken`. Its client pauses within the message, in place of a distant line.

With grpcio's client 40 ms away, Node's server ran 0 of 60 pairs in the wrong order, against 60 before. grpcio's server, which starts each handler on a thread, still began the second first in 13 of 60.
It did so in 6 of 60 with keyed calls before the fix, which were already sent in order.
