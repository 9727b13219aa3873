# `max_in_flight` is exceeded when confirmed requests time out

**Found by** a model tester. With `expect_continue`, a slow server had over 40 handlers at a limit of 8. Release 0.4.0 does the same.

**Cause.** `Exchange::forward` kept a request's connection and place after its timeout only if the server had not confirmed it.

**Fix.** Over HTTP/1.1 it keeps both after a confirmation too.

**Cost.** [Handlers that never end](sick-server-keeps-every-place.md) now keep their places with `expect_continue`, as they do without it.

**Still open** with `application_http2`. There the timeout resets the stream, and the server never says when its handler ends. To leave the stream open would stop cancelling the handlers that obey a reset. That was not tried.

**Tests.** `tests/faults/test_places_after_confirmation.py`, where `when_streams_time_out` is expected to fail.
