# A success was stored though its server then failed without the body

**Found by** a reader of the fix for HAProxy. An HTTP/2 server answered 200 to the head, and then reset the stream with `INTERNAL_ERROR`. The client and the ledger got the 200.

**Cause.** Any reset behind a success counted as "I need no more" for a body of up to 256 KiB. So did a GOAWAY that left the stream out. And a body that TCP had acknowledged counted as delivered whatever followed.

**Fix.** Only the first reset counts. `NO_ERROR` excuses any body, and `CANCEL` or `STREAM_CLOSED` a short one. Any other code, ahead of the PING's acknowledgement, says that the body was dropped. The client gets 502, and the outcome is lost.

**Left.** A body that fits the server's window is delivered once TCP has acknowledged it. A reset that is read after the success has left comes too late.
Holding every success for the PING would only narrow that, since a server that has the whole request in its buffers sends no reset at all.

**Tests.** `ASuccessNeedsItsBodyUnlessItsServerSaysThatItWantsNoMore` and `ASuccessIsNotStoredIfItsServerFailsBeforeItHasReadTheRequest`.
