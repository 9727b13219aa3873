# Idle gRPC streams were refused on an idle mesh

**Found by** a model tester. At a cap of 100, a client's eleventh two-way stream got `gateway_busy`.

**Cause.** A stream is admitted as an upload, and stays counted until it ends.

**Fix.** See [the fix and its cost](service-limits-too-high-and-too-low.md).

**Test.** `test_idle_grpc_streams_are_not_counted_as_uploads` in `tests/faults/test_grpc_stream_limits.py`.
