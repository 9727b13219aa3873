# A server must pass a trial before a connection is reused after a body

Supersedes the fix in [unread-body-spoils-the-next-request.md](../../bugs/proxy/unread-body-spoils-the-next-request.md).

**Problem.** Release 0.3.0 guessed from the status and the `Server` field whether a body might have been left on a connection. A renamed `http.server` whose handler said 200
without reading took the body `GET /other HTTP/1.1\r\nX: ` for the start of the next request. A payment got the 200 of `/other`, never ran, and had that stored.
The guess also cost sound servers a connection for each declined card.

## Options

| Option | Outcome |
| --- | --- |
| Never reuse after a body | Measured in the earlier entry: under TLS, 12 times the gateway's CPU time |
| Send every body in chunks, so that what is left is malformed | Not built. Handlers of `http.server` read only by length, and a partial read defeats it |
| A trial that holds a body back, and then sends another request | A handler that reads the trial's body passes it for its server. The tests' own application is such a one |
| Pass only a server that answers before the body, and then skips it | Real evidence, but servers that take the whole body first never give it, and waitress and nginx as a proxy are among them |
| **That trial, and then a request with two different lengths, which must get 400** | Kept. RFC 9112, 6.3, asks the 400 of whatever frames messages. A handler that reads by length sees only the first field |
| A request as the trial's body, which saves one exchange | Not built. Two requests would be unread at once, so their permits could not be followed as a health check's are |

The trial uses OPTIONS on a path of its own, so it runs no payment. It shares `CheckConnection` with health checks, and so their rules for permits.
A worker asks for it after 20 bodies. Trials on a timer would take from small caps, and fill idle applications' logs, for no gain.
At first one could follow another after 1 s. In the lab's `quiet` at 1:4000, whose workers often have no connection, that made 33 trials for about 3,700 requests.
Now the next waits 10 s, unless 200 bodies have come meanwhile.

## A replaced server

A pass that simply expired would be inherited by a new server until then, and a health check misses a restart of under a second. To end a pass whenever the server closes a connection would stop reuse
each time that nginx retires one. So each worker follows the run of connections that overlap in time, and a pass counts only if it falls within the present run. That costs a comparison for each request.
The price is that a burst after a second of idleness opens a connection for each body until a new trial has passed.

**What remains.** Two kinds of server at one address at one time look like one: behind a TCP balancer, or for up to 10 s after a port is handed over without a gap.
So does a server that checks lengths and skips nothing, if its handler reads bodies at the trial's path and not at another.
For those, no connection is reused after a body that contains `HTTP/`. A payment there can still get the server's error for a garbled request line, and that is stored.

## Real servers

Each ran behind a gateway, with a handler that ignores bodies. Those marked * then got 150 payments, each behind an unread body of 2 to 65,000 bytes, and every payment had its own answer.

| Result | Servers |
| --- | --- |
| `passed` | nginx alone and as a proxy, Node, waitress, aiohttp, HAProxy*, Caddy 2.11*, uvicorn 0.54*, Tornado 6.5*, Twisted 26.4*, the JDK's* |
| `closes` | gunicorn 25.3* with and without threads, uWSGI 2.0.31* in both modes of keep-alive, Granian 2.6* |
| `ignores_length` | `http.server`, gevent 25.9*, Cheroot 11.1*, Django 6.0's development server* |

Some of those that fail may well skip bodies. They lose reuse because nothing tells them from `http.server`.

**A wrong guess.** The first version sent the late body and the second request in two writes. gunicorn with threads then passed in one run and failed in the next. It seems to read the next request into
its buffer while it skips a body, and then waits on the socket until its idle timeout. A payment could meet that race too, so the two now go in one write, and gunicorn failed four runs of four.

## A proxy passes for its server

At first a pass replaced the guesses of 0.3.0. A model tester then put HAProxy before `http.server`, which says 501 to OPTIONS and closes. HAProxy hid the closing and gave the 400 itself, so the pair passed.
Of 60 payments behind unread bodies, 7 got a 400, 414, 501 or 502, all of them behind a 401.

So a 5xx no longer passes, even from a sound server, and the guesses apply again after a pass. Only 402 and 422 keep their connection, since they judge the body.
A server of another name behind such a proxy is still trusted wrongly if it closes after the trial's 404, and says 2xx, 402 or 422 without reading.

What is left cannot be seen from outside. A sound server behind such a proxy gives the same bytes to every trial that we may send, since a trial must not reach a real handler.
The only cure is never to reuse a connection after a body. A payment would then cost a new connection, and at 120,000 a second [the ports run out](connections-to-applications.md).
The payment is not charged, and `ledger resolve KEY not-run` frees its key.

## Not changed

A 5xx still ends its connection, since a server may close after a handler's crash without saying so. So does a 204 without a length of 0, behind which some servers let a handler write a body.
The trial can provoke neither, so it is no evidence about them.

**Tests.** tests/faults/test_unread_bodies.py, tests/proxy/body_trial_test.cpp, and `Pools.*` in tests/proxy/pool_test.cpp.

## Limits as built

Over HTTP/1.1, no connection is reused until the application has left one open for 0.2 s. Nor is one reused after a 5xx, an offer to upgrade,
or a 204, 304 or answer to HEAD that does not state a length of 0.

Even after a pass, no connection is reused after a body that is over 64 KiB, has trailers, comes with GET or HEAD, contains `HTTP/`, or
draws no 100 under `expect_continue`. Nor is one reused if the `Server` is Python's `http.server`, or if a body without a 100 comes with DELETE or OPTIONS,
or draws a 3xx or a 4xx other than 402 and 422.
