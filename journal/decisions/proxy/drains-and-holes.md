# Two ways to lose a request between answers

## A close that crosses a request

A lab run of three gateway drains left 1 of about 32,000 requests unanswered. The drain closed idle connections after a
fixed 30 s, when many of them were still in use, only seldom. A client learns of a close half a round trip later, and
whatever it sends meanwhile is lost. The expected loss is the idle connections' request rate times their round trip, which
at full size is thousands for each restart.

| Option | Why not, or why |
| --- | --- |
| Send the FIN so that only a client with nothing in flight accepts it | TCP has no such segment. And the client's program may have written after its last look at the socket anyway |
| Send an unasked 503 before closing | A crossing request would get a refusal, but every other client gets an answer to nothing |
| Hand the connections to the next process | The workers could live on, but sites reset the flows of an ended run, and it would not help a reboot. Not built |
| Wait until `idle_timeout_s` | Adds no loss at all, but one forgotten connection holds a restart for an hour |
| Wait until the open connections have all been silent for `drain_s` | Chosen. The rate that is left is below about one request in 30 s, however many clients there were |

Only the last was built. Its price is time: with the lab's clients, many of which speak less than once a minute, ten
drains took 220 to 600 s. A door that stays shut for so long would be an outage in a mesh with one gateway, so a draining
gateway still takes the connections that nobody else wants. That was tested by accident. The first scenario began its second
round of drains before the first had ended, so all six gateways drained at once, and none of 131,628 requests failed.

## A refusal that nobody reads

One hole was seen once on a starved machine, and its history was gone. A hole needs a connection that goes on after a
request that was not delivered. Every such path closes the connection, except for the refusals that leave it open. An
earlier fix stopped after one of those if the client had already closed. Reading the path again showed the rest: the
refusal can be lost on its way, the request behind it runs, and the client times out having heard of neither.

So it should be easy to provoke, with pipelining clients, a 3 s timeout, demand of twice the cap, 30% loss to the sites
and too few cores. It was.

| Cores for the whole lab | Holes before | After |
| --- | --- | --- |
| 1 | 131 in 5,637 cases | 0 in 4,911 |
| 2 | 104 in 25,412 | 0 in 17,715, and 0 in four later runs of about 19,000 each |

Now nothing runs behind a refusal until the client's TCP has acknowledged it. A client that waits for each answer never
notices, since its next request carries that acknowledgement. Closing after every refusal would have been tighter, but
it answers overload with TLS handshakes. What remains is a client whose kernel has the refusal, and that gives up without reading it.

These runs are far past what their cores can carry, and broke other promises both before and after. On one core, gateways
were silent long enough to be taken for dead, after the change and not before; we did not find out why. On 2 cores 16.6% were on time before, and
9.5% in the first run after, which was invalid because the lab fell behind. The later four had 15.4 to 16.3%.
