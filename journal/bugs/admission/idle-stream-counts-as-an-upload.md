# Idle gRPC streams were refused on an idle mesh

**Found by** a model tester. At a cap of 100, a client's eleventh two-way stream got `gateway_busy`.

**Cause.** A stream is admitted as an upload, and stays counted until it ends.

**Fix.** It is not fixed yet.

**Test.** `test_idle_grpc_streams_are_not_counted_as_uploads` in `tests/faults/test_grpc_stream_limits.py` is expected to fail.
