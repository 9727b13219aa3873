# A body that a handler left unread spoiled another client's payment

**Superseded** by [the trial of unread bodies](../../decisions/proxy/trial-of-unread-bodies.md), which also closes what is called open here.

**Found by** a model tester. Python's `http.server` refused a stranger's POST with 401 and did not read its body. The next payment on that connection got 501, which was stored. Where the body was itself a request, the payment got the answer to that.

**Cause.** Such a server takes the unread bytes for the next request. The gateway guarded against that only under `expect_continue`, which is no longer the default. uWSGI, gunicorn, uvicorn and three others do not have this habit.

**Fix.** Without a 100, a connection is not reused after a body that drew a status of 300 or more, or that came with GET, HEAD, OPTIONS or DELETE.

Nor is it reused after any body if the answer's `Server` is `http.server`'s. The tests' application is built on that, and now gives another name, so that its connections are reused as before.

**Open** for a handler that accepts a POST without reading it, on a server with this habit that does not give that name. RFC 9112, 9.3, forbids the habit. Every ordinary payment looks the same. Two fixes were built, each made the test pass, and neither was kept. The figures are from one run each on a busy machine.

| Try | What it did |
| --- | --- |
| Reuse no connection after a body | 3,000 POSTs to nginx took 3,000 connections in place of one. The gateway's CPU time rose from 1.3 to 2.5 s and nginx's from 0.2 to 0.6 s. Under TLS they rose from 1.7 to 21 s and from 0.4 to 13 s. Every server would pay that for the habit of one |
| End each body with an empty line, so that such a server rejects what is left at once | `http.server` closes on that line after a body that it has read too, and the close races with the next request. 2 of 1,500 ordinary payments got 502, and none without it. RFC 9112 also forbids the line |

Under `expect_continue` this server says 100 before its handler runs, so that shows nothing either.

A second reader weighed the first try against the brief, without new measurements. At those figures a handshake costs the application 4 ms and the gateway 6 ms, so an origin's 120,000 requests a second would take about 500 and 770 more cores under TLS.
The three origins have only a fifth to spare over the clean peak, and would no longer cover it. Reuse only for the same client costs nearly as much, since most clients send seldom. A probe after each body would take half of the cap, and a crafted body could answer it.

**Cost.** A new connection to the application after each such answer, a declined card included. The old one is reset, and so holds no port.

**Tests.** `left_unread_spoils` in tests/faults/test_servers_habits.py, whose case of 200 under another name is expected to fail, and `Pools.NoneIsReusedWhoseHandlerLikelyLeftTheBodyUnread`.
