# The gateway's `Expect` broke applications that had worked

**Found by** model testers, who sent plain requests to real servers. Release 0.2.0 sent no such field.

| Server | How it showed |
| --- | --- |
| Any that does not say 100 | A payment that the application rejected with 417 was taken for a refusal of the field, and ran twice |
| Node, handing its fields to `fetch()` | 500 for every request |
| waitress | It said 100 to a request without a body, and waited for one |
| gevent's `pywsgi` | A body that its handler ignored was read as the next request. A late 100 landed inside an answer |
| HAProxy 2.6 | When one read gave it the 100 and the start of the answer, it ended the answer there: 83 of 400, well framed, and stored |

**Cause.** The field was added by default, [to confirm requests early](proof-that-a-request-was-read.md), and workers learnt from clients' requests how a server bore it.

**Fix.** It is sent only for a service that has `expect_continue = true`. The learning is deleted, and no request is sent again for any answer.
With the setting, no connection is reused whose body was answered without a 100.

**Tries that failed.** Excusing 417s until a first 2xx, and knowing waitress by its `Server` field, each left the first requests exposed.
We then built a trial: once permits ran short, the health check sent a GET with and without the field, and only a server that said 100 and answered alike got it.
A route that then failed lost it again. We threw that away before it landed. A trial cannot speak for a handler that it did not reach, and HAProxy's damage
is a race that neither a trial nor a status shows. It would have moved wrong answers to the busiest hour. Only the operator can know what is behind an address.

**Cost.** By default an application that answers in T seconds can use 1/(1+T) of its cap, and what is over gets 503. The brief promises the cap and whole answers,
and the 95% is ours. `test_a_slow_server_uses_95_percent_of_its_cap_by_default` keeps it, and is expected to fail.

**Tests.** `tests/faults/test_expect.py`, `Pools.NoRequestHasTheExpectationUnlessItsServiceAsksForIt`, `Pools.A417IsPassedOnAndItsRequestIsNotSentAgain`.
