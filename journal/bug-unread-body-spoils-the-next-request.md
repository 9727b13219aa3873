# A body that a handler left unread spoiled another client's payment

**Found by** a model tester. Python's `http.server` refused a stranger's POST with 401 and did not read its body. The next payment on that connection got 501, which was stored. Where the body was itself a request, the payment got the answer to that.

**Cause.** Such a server takes the unread bytes for the next request. The gateway guarded against that only under `expect_continue`, which is no longer the default. uWSGI, gunicorn, uvicorn and three others do not have this habit.

**Fix.** Without a 100, a connection is not reused after a body that drew a status of 300 or more, or that came with GET, HEAD, OPTIONS or DELETE.

**Open** for a handler that accepts a POST without reading it. Every ordinary payment looks the same, so only an end to all reuse would cover it.

**Cost.** A new connection to the application after each such answer, a declined card included. The old one is reset, and so holds no port.

**Tests.** `left_unread_spoils` in tests/faults/test_servers_habits.py, whose case of 200 is expected to fail, and `Pools.NoneIsReusedWhoseHandlerLikelyLeftTheBodyUnread`.
