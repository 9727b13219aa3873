# Lines of JSON that a crash had cut were stored as a whole answer

**Found by** a model tester. A server sent lines of JSON as `application/json`, over TLS and without a length, and crashed behind the first. The client got 200, and so did its retry. Release 0.4.0 gives neither.

**Cause.** For [servers that never send TLS's closing alert](servers-habits.md), the gateway accepted a bare close once all brackets had closed.

**Fix.** That is undone. No narrower rule is safe: a whole document may end with a newline, and a cut line may lack one. A wrong stored answer is worse than a 502 that shows at the first request.

**Cost.** Such a server's JSON needs a length or chunks, as in 0.4.0.

**Test.** `first_line_of_json` in `tests/faults/test_servers_habits.py`.
