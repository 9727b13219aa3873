# A rejected gRPC upload was taken for a flood

**Found by** a model tester. A grpc-go client streamed small records, and the server rejected one. The gateway closed the whole channel with `ENHANCE_YOUR_CALM`.

**Cause.** DATA under 1 KiB costs a frame, which is refunded only while its stream exists. Thousands can be on their way within the window.

**Fix.** When the gateway resets a stream that its client has not ended, DATA for closed streams is free up to that stream's window. Empty frames still cost.

**Test.** `test_records_on_their_way_to_a_rejected_upload_are_no_flood`.
