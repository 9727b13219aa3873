# Proof that a request was read

## The problem

The brief says that no origin ever receives more than its cap. Our own promise adds that 95% of it is used. A permit must
be held until a second after its request was read, and [probes that inferred that moment](knowing-that-a-request-was-read.md)
failed twice: [145 of 100 after a partition](../../bugs/admission/cap-after-partition.md), and [129 of 120 behind nginx](../../bugs/admission/cap-behind-nginx.md).

## Why both cannot hold for a silent application

Take a request that has been delivered and has had no byte back for T seconds. Either it was read at once and is being worked on, or
its process is frozen and will read it later. The gateway sees the same in both cases: other processes answer the probes, and the kernel
sends the acknowledgements. If it lets the permit cool, the second case passes the cap. If it does not, the first uses 1/(1+T) of it.
The brief's promise wins. `test_a_slow_silent_server_uses_95_percent_of_its_cap` and
`LongPolls.AtASilentApplicationGiveTheirPermitsBack` keep the other, and are expected to fail. So is the check of use in `tests/independent`, whose application is silent.

## The early proof

We had turned `Expect: 100-continue` down as costing a round trip and going unanswered. Both were wrong guesses. A client need not wait
for the 100, and nginx, HAProxy, Node, Go, Tomcat, gunicorn and uvicorn all send it though the body is already there. None sends it while it is stopped.

| Trouble | What is done |
| --- | --- |
| The 100 proves only the head | It counts only if the whole request had been acknowledged. Bodies over 256 KiB wait for their answer |
| The server says 100 a moment before the application's code notes the request | The permit cools 20 ms later, or at the answer. That costs a slow application 2% |
| With Nagle's algorithm, the answer waits for the 100 to be acknowledged | The gateway acknowledges it at once |
| 417 | It is passed on. No request is sent again |
| RFC 9110 forbids the field on a request without a body | It is sent all the same, since only that can confirm a long-poll. Servers may skip the 100 |
| A server that answers without a 100 may not expect the body | That connection is not reused |
| Signatures over fields | They name the fields that they cover. The key's digest is taken before the field is added |
| [Many servers cannot bear it](../../bugs/proxy/expect-breaks-applications.md) | It is sent only with `expect_continue = true` |
| Long-polls at a silent application | With uploads, they hold at most three quarters of the permits. More wait in a line of their own, since a burst of quick GETs looks the same for a moment |

## Requests that are given up

A reset does not stop a frozen process from reading what its kernel holds. So a delivered request that times out keeps its connection, half
closed, and its permit until the application speaks or closes. A handler that is stuck for ever then keeps a permit for ever, and `seawall_cap_unread` shows it.

Where the connection is gone, [even from the kernel](../../bugs/admission/cap-after-restart-with-a-frozen-server.md), there can be no proof, and two probes half a second apart stand in for it. That is the one inference left. It
takes two faults at once to defeat it: a frozen process beside running ones, and the death of a worker or gateway or a long partition.

## What it costs

A cap of 100, demand of 140 and answers of 0.5 s, over spans of 5 s:

| Server | Median use | Least |
| --- | --- | --- |
| nginx, Node, Python's threads | 97.4 to 97.6% | 95.8% |
| Python's threads, silent | 66% | 60% |

The lab at 1:1000 with six sites and a flood of 1:100,000, one run each. Two or three ran side by side on four cores, and were short of CPU.

| Scenario | On time before | After | Use of the caps in the fullest 25 s, before | After |
| --- | --- | --- | --- | --- |
| `slow-app` | 94.0% | 95.0% | 85.5% | 85.6% |
| `slow-app` with `origins.says_continue=false` | as above | 73.9% | as above | 83.0% |
| `over-cap` | 82.7% | 82.7% | 97.3% | 97.1% |

Demand in `slow-app` is under the caps. The silent run also had three needless refusals and two late ones.
