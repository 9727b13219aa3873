# A batch of HTTP/2 requests is taken for a flood of empty frames

**Found by** a model tester. One address sent 10,000 payments at once with h2load, as 100 streams on each of 100 new connections, to an idle mesh with a cap of 20,000. The gateway ended 96 connections as `flooding`, and 4,400 payments failed. Over 20 connections none failed.

**Cause.** `H2Connection::feed` charges every HEADERS frame to the budget for empty frames, and a request earns it back only with its answer. A new connection can pay for 64, and its source for 2,000 more.

**Fix.** What an answer earns is lent when the stream opens, and taken back if it ends without one.

**Cost.** A flooder gets 400 more frames on each connection.

**Test.** `test_a_batch_of_payments_on_many_new_connections_is_no_flood`.
