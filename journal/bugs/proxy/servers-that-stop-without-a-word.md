# Some HTTP/2 servers strand payments when they stop

**Open. Found by** model testers, in graceful stops under load.

| Server | What it does | Measured |
| --- | --- | --- |
| Node 18 | Closes a connection, and then runs a request that was on its way | 1, 1 and 7 lost outcomes in 1,000 payments, through ten closes |
| Hypercorn | Closes idle connections without GOAWAY, so a request can cross that | 1 of 1,200 and 3 of 600, in a stop each. None had run |
| Jetty 9.4 | Sends GOAWAY, and closes 3 ms later | None of 1,200 in one stop. A tester had seen 6 |
| grpcio | Answers `CANCELLED` for calls that it has accepted and not begun, which is stored | 4 of 1,600, by a tester, and 1 of 600 |
| Tomcat 10.1 | Answers 404 while it removes its application, which is stored | 1 of 600 in one stop. Four of five stops stranded a payment |

**Why it stays.** Each sends the same bytes as a server that ran the request and then died or cancelled it.
Tomcat's 404 and grpcio's `CANCELLED` are whole responses on a stream that the server has accepted. To free their keys would run a payment twice if its handler gave that status after charging.
Sending the head first, and the body only once that is confirmed, would save Hypercorn's. It was not built: a handler that needs no body runs at the head, and would run twice if its server then crashed.

Now that [no GOAWAY is believed](../../decisions/proxy/no-word-frees-a-sent-request.md), every release of Node loses some.

**Test.** `node_closes_strand_no_key` is expected to fail, by at most 200 payments. So are the tests of Hypercorn, grpcio and Tomcat in tests/faults/test_graceful_stops.py.
