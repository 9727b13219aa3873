# A client read a success, and the application lacked the body

**Found by** three model testers. The application answered first and read afterwards.

- A client sent 24 MB and read its 202. A detour's host paused, and the application got under 10 MB. A gateway's crash did the same.
- After an early 303 the gateway stopped the upload itself.
- On a detour, the client's next request overtook 1.7 MB of the upload.

**Cause.** A success went to the client before its request was delivered, and a failure after that told nobody. A detour's home took a written pipe for delivery.

**Fix.** The end of a 2xx, 302 or 303 waits until the server's host has acknowledged the whole request. If that fails, the client gets 502, or a cut if the response had begun.
A detour's home also waits until its host has finished the pipe, which a host of 0.5.0 does only after its upload. Order follows from that.

**Exceptions.** A gRPC client may wait for the status before it ends its side. And an HTTP/2 server can say with `NO_ERROR` that it wants no more, which is believed unless it answered 202.
`Connection: close` is no such word for an upload, since a server that says it can crash while it reads. For a body of up to 256 KiB it counts, again unless the status is 202. So does `CANCEL` of its stream, since HAProxy does not say `NO_ERROR`. [An error does not](success-before-a-failing-reset.md).
Without that, [a handler that needs no body](unread-body-loses-its-answer.md) lost its answer again. A crash just then goes unseen, as it does once such a body lies in the server's socket.

**Cost.** An early success comes only with the upload's end. A server that answers 200 and closes on an upload that is still on its way now causes 502, even if it did not need that body.

**Tests.** `ASuccessIsWithheldIfItsBodyIsNeverDelivered` at home and on a detour, `ASuccessThatHasBegunIsCut`, `AnUploadGoesOnAfterAnEarlyAcceptance` and `ASuccessNeedsItsBodyUnless`.

**Still open.** A body that an HTTP/2 server has, and its handler has not read, is lost if the gateway is killed. No frame says that a handler has read: servers open windows late, or for their own buffers.
