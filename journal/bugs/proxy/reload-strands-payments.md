# A reload of nginx stranded payments

**Found by** a model tester. Under load, 14 payments that never ran became lost outcomes.

**Cause.** nginx closes its idle connections at a reload, and a request crossed that close. [It cannot be sent again](../../decisions/proxy/connections-to-applications.md).

**Fix.** On a reused HTTP/1.1 connection, a keyed request sends one byte and waits. The byte runs nothing, and ends the connection's idleness. An earlier close arrives during the wait, and the request takes a new connection.
Sending the byte when the connection goes to rest was passed over by reasoning: it guesses the method, and leaves a broken request on every connection that expires.

**Cost.** One more write, and a wait of 1.25 round trips and 1 ms. Throughput was not measured.

**Left.** Requests without a key, servers that close in the middle of a request line, and a server that stalls for longer than the margin between its last look and its close.

**Tests.** `test_idle_closes.py` and `crosses_a_reload_of_nginx`.
