# The gateway's PINGs made grpc-java hang up on a payment

**Found by** a model tester. About a quarter of 300 good batches lost their outcome, each behind an upload that the server had rejected early.

**Cause.** grpc-java ends a connection at the third PING since it last sent HEADERS or DATA. The rejected call's PING was read behind the rejection, and a long request brings two.

**Fix.** A connection that carried a gRPC call is used again only if the server spoke after it had acknowledged that call's PING.

**Not taken.** Leaving a PING out, which would leave the request unconfirmed and hold up those behind it.

**Cost.** A new connection after each call that is answered ahead of its PING. Ordinary calls are not: during 400 of them, grpc-go, grpc-java and grpcio accepted 12, 14 and 51 connections, against 12, 14 and 52 before.

**Test.** `Http2Steps.NoRequestFollowsACallWhosePingMayCountAgainstTheConnection`. The tester's case now loses 0 of 300.
