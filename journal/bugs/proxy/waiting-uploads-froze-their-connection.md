# A few waiting uploads froze their whole HTTP/2 connection

**Found by** a model tester. Six gRPC uploads to a server with two threads never finished.

**Cause.** Each stream's window grew to 1 MiB, and the connection's 4 MiB opened again only as the application read. Waiting streams held all of it.

**Fix.** The connection's window opens as DATA arrives. Memory is bounded by the streams' windows: 64 KiB each, and 4 MiB to share, of which an upload takes a quarter of what is left.

**Cost.** A connection can hold about 12 MiB in place of 4, which is still charged to its source. The tenth of concurrent uploads has a window of about 140 KiB.

**Test.** `test_uploads_that_wait_for_a_servers_thread_do_not_stop_those_that_have_one`.
