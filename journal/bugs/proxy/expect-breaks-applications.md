# The gateway's `Expect` broke applications that had worked

**Found by** model testers, who sent plain requests to real servers. Release 0.2.0 sent no such field.

| Server | How it showed |
| --- | --- |
| Any that does not say 100 | A payment that the application rejected with 417 was taken for a refusal of the field, and ran twice |
| Node, handing its fields to `fetch()` | 500 for every request |
| waitress | It said 100 to a request without a body, and waited for one |
| gevent's `pywsgi` | A body that its handler ignored was read as the next request. A late 100 landed inside an answer |
| HAProxy 2.6 | When one read gave it the 100 and the start of the answer, it ended the answer there: 83 of 400, well framed, and stored |

**Cause.** The field was added by default, [to confirm requests early](../../decisions/admission/proof-that-a-request-was-read.md), and workers learnt from clients' requests how a server bore it.

**Fix.** It is sent only for a service that has `expect_continue = true`. The learning is deleted, and no request is sent again for any answer.
With the setting, no connection is reused whose body was answered without a 100.

**Tries that failed.** Excusing 417s until a first 2xx, and knowing waitress by its `Server` field, each left the first requests exposed.
We then built a trial: once permits ran short, the health check sent a GET with and without the field, and only a server that said 100 and answered alike got it.
A route that then failed lost it again. We threw that away before it landed. A trial cannot speak for a handler that it did not reach, and HAProxy's damage
is a race that neither a trial nor a status shows. It would have moved wrong answers to the busiest hour. Only the operator can know what is behind an address.

**Why no default is safe.** We looked again, for a way to survive the field or to do without it.

| Way | Why not |
| --- | --- |
| Wait for the 100 before the body, as curl does | That should spare gevent and HAProxy, but the application still sees the field |
| Learn from answers | Two Node applications answer every request alike, until one reaches a route that hands its fields to `fetch()`. That gets 500, perhaps after the charge, and the key keeps it. `test_a_server_that_bears_the_field_on_every_route_so_far_may_fail_on_the_next` plays it |
| Send it only when the request would otherwise be refused | A 503 leaves the key free, and that 500 does not |
| Send it only to nginx, which hides it | `Server: nginx` also comes through a HAProxy that stands before nginx |
| Pipeline a cheap request ahead of each | It is a request too, so half of the cap is left. That is better only for answers of over a second |

So any rule that ever adds the field unasked damages some application that 0.2.0 served, and without it [a slow application looks like a frozen one](../../decisions/admission/proof-that-a-request-was-read.md).

**Cost.** By default an application that answers in T seconds can use 1/(1+T) of its cap, and what is over gets 503. The brief promises the cap and whole answers,
and the 95% is ours. `test_a_slow_server_uses_95_percent_of_its_cap_by_default` keeps it, and is expected to fail.

**Tests.** `tests/faults/test_expect.py`, `Pools.NoRequestHasTheExpectationUnlessItsServiceAsksForIt`, `Pools.A417IsPassedOnAndItsRequestIsNotSentAgain`.
