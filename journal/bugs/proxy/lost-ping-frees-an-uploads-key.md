# An upload that was read whole and declined ran twice

**Found by** a model tester. Behind `application_http2`, Node read all of a keyed body of 301,438 bytes, and answered 402. The gateway's PING behind the body had a packet of its own, which was lost. The client read the 402, and its retry ran again. Without the loss, the retry got the stored response.

**Cause.** Until the PING is answered, `Http2Transport::unacknowledged_bytes` counts all that the socket holds, including frames behind the request's end. So `Relay::answers_whole_request` is false, and `Exchange::on_answer` frees the key as for an upload that was rejected midway. By the code, a 5xx becomes a lost outcome instead. This needs a body over 256 KiB whose last frame ends within 17 bytes of a packet's end.

**Fix.** Once the end of an upload has been offered for sending, an error from the application is stored, whatever TCP has acknowledged.

**Cost.** An early rejection that crosses the upload's end is now replayed, as that of a short body is.

**Test.** `tests/faults/test_declined_uploads.py`.
