# Status is calm while a passthrough server answers nobody

**Found by** a model tester. The server accepted connections and never replied. All 90 clients gave up after 6 s each, and status said calm. The same fault ends the calm of an HTTP service.

**Cause.** `Passthrough::carry` counts a connection as answered if its client closes first, however long it has waited for a first byte.

**Fix.** A connection has failed if its client sends, gets no byte for a second, and then closes.

**Cost.** In a protocol without replies, a client that idles before it closes counts as failed too.

**Test.** `test_status_is_not_calm_while_a_server_answers_nobody` in `tests/faults/test_status_mistakes.py`.
