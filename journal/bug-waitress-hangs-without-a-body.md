# Waitress hung on every request without a body

Found by a model tester, who sent plain requests to some thirty real servers before the change was released.

Behind waitress every GET, DELETE and empty POST got 504, and an empty POST's key was lost. The gateway added `Expect: 100-continue`
to these too, against RFC 9110, since [nothing else confirms a long-poll](proof-that-a-request-was-read.md). Waitress says 100, and then waits for a body.

Leaving the field out for all would have cost slow GETs their share of the cap at every other server. So a worker now adds it to
such a request only after an answer whose `Server` is not waitress. It stops if one gets its 100 and times out before any has been answered, which covers a
server with another name, at the price of the requests sent during one timeout. More than 32 requests in flight before the first answer are taken for
long-polls and get the field: otherwise pollers that return after a restart would hold three quarters of the permits.

Cost: a worker's first requests without a body, after a start or reload, keep their permits until they are answered.

Tests: the two on waitress in `tests/faults/test_expect.py`.
