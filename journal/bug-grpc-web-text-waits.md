# A message of a grpc-web-text stream can wait for the next (open)

**Found by** a model tester, also in 0.2.0. A message whose base64 has no padding is held until more comes. Nothing is lost or changed.

**Cause.** The frames are not followed through base64, so the last word waits like any that may become an address.

**Not tried.** A fix must decode the stream to find the frames. `test_a_message_of_a_grpc_web_text_stream_does_not_wait_for_the_next` is expected to fail.
