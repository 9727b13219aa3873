# A message of a grpc-web-text stream waited for the next

**Found by** a model tester, also in 0.2.0. A message whose base64 has no padding was held until more came. Nothing was lost or changed.

**Cause.** The frames were not followed through base64, so the last word waited like any that may become an address.

**Fix.** `Base64Frames` decodes the stream only to count its frames. A part with which a message ends is searched as the end of a text.

**Cost.** Such a body is decoded once more. Not timed.

**Test.** `test_a_message_of_a_grpc_web_text_stream_does_not_wait_for_the_next`.
