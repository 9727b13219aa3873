# A large keyed gRPC call ran twice if its client broke off behind a message

**Found by** a model tester. A client sent a whole message of 300 KB and cancelled before it ended its stream. The server charged, and so did the retry.

**Cause.** A broken-off upload frees its key, because no application may act on a part. But a gRPC server acts on each message. The last byte was held back only behind a `content-length`.

**Fix.** The last byte of every keyed body waits for the request's end, which also covers JSON in chunks. That mends only a call with one message: a stream that was cut behind its first record ran that record twice too.
So once a whole message has gone, a cut upload is a lost outcome. That holds for gRPC-Web and Connect as well.

**Cost.** Such an upload now needs an operator. A keyed stream's server gets the newest message only with the next, or with the end.

**Tests.** `test_a_long_unary_call_that_is_broken_off_behind_its_message_runs_once` and `test_an_upload_that_is_broken_off_behind_a_payment_keeps_its_key`.
