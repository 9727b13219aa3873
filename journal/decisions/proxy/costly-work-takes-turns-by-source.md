# Costly work takes turns, by source

**Problem.** Admission counts requests, and takes them all to cost about the same. One can cost a million times as much as another, and each had an equal turn in a shard's loop.

| Option | Why not |
| --- | --- |
| A lower limit on what a response may unpack to | Any limit that lets real archives pass is still thousands of payments' worth, and closes one way of many |
| Refuse a source past a budget of time | It would withhold responses to requests that have run, from a merchant with large exports |
| Weigh the time in admission | The work goes on after admission, and reading comes before it |
| Charge the time to the source, and make a source in debt wait. **Kept** | |

**Decision.** Each request has a `Pace`. Reading, the work on a long head and each step of a response's search are timed. The usual is free: 100 µs, and 20 ns for each byte of a body that the client sends or is sent.
A source whose excess passes a tenth of a shard's time, or one request that has overdrawn 20 ms, waits in the `Pacer`. That runs one slice of 1 ms in each turn of the loop, source after source,
and rests for three times as long if requests are queued. So nobody is refused, and no spare time is lost. A mistaken charge, as by a stall of the process, costs only priority, for half a second.

**Cost.** Clients behind the same address as an attacker wait with him, and that wait is not part of the 2 s in which a refusal comes. An attacker who stays connected keeps the spare time busy.

**Tests.** tests/faults/test_costly_requests.py and `Pacing.*`.
