# A gRPC call that was cancelled before the server's metadata ran on

**Found by** a model tester. The server never heard of it, and 125 such calls blocked their channel.

**Cause.** Every request was heard out until its response's head.

**Fix.** A call without a key ends with its client, once it is confirmed or while it is not yet whole. That also holds on a detour, and for gRPC-Web and Connect.
Other requests are still heard out. Their handlers usually work on, so a client that gave up and retried would get past the limit on requests in flight.

**Cost.** Each such call costs a connection to the application, and counts as failed, like any request without a response.

**Test.** `test_calls_that_are_cancelled_before_the_servers_metadata_end_there_and_free_their_channel`.
