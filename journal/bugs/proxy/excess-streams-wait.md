# Excess streams waited 10 s

**Problem.** At a cap of 10, the last of 100 streams waited 10.1 s, and none was refused. The promise is 2 s. Admission sees one stream of a connection at a time, so it saw no excess,
and each stream got a fresh wait with its turn. The lab's judge also started a stream's 2 s with its turn. It now times each from its own arrival.

| Option | Result |
| --- | --- |
| Refuse every stream 1.5 s after it arrives | Not built. With room to spare, 100 streams and 15 ms to the application would be refused needlessly |
| Add the wait to that of a hand-over | Not built. It would use up the time to connect, and admission gives an overdue request a fresh wait |
| Count the wait only once the gateway itself finds room short | 19 of the 100 served, and the rest refused within 1.54 s. But a lab run with lossy links had 54 late requests. The first had waited behind streams that took about 1 s each on their detours |
| **Also take a mesh over 90%, or a slow detour, as a shortage, and always count up to 0.7 s** | Chosen. The same 19, within 1.57 s in ten runs |

Streams that are waiting when one ahead finds room short gain no more time as the line moves. A stream whose turn comes always has 0.2 s left for its permit.

We ran `over-cap` at 1:1000, cut to 85 s and six sites, with no flood and few rules. Half of the clients spoke HTTP/2, and 30% of connections sent bursts. Each version ran once, under the stricter judge.

| | Late refusals and receipts | On time | Answered |
| --- | --- | --- | --- |
| Before | 15 | 66.8% | 87.9% |
| After | 0, and all five promises kept | 67.0% | 87.5% |

`http2` at 1:1000 with few rules had no late stream. It broke promise 3 once, by 0.02 s, for a request of HTTP/1.1. Its segment reached a site three times while its gateway was handing over. We did not look further.

**What it costs.** A connection whose backlog outlasts 1.5 s in a shortage now gets refusals where it got late responses. A source with a history and a standing backlog also takes more of the cap,
probably because its streams' earlier deadlines put them first in the queue. We let a loop of 100 streams have a new mesh with a cap of 20 to itself for 10 s. A newcomer that then connected ten times a second
had 75 to 101 of 200 requests on time in four runs, against 175 to 184 before. Most of the rest were refused at the SYN. A client that was there first [lost next to nothing](../admission/merchant-banned-when-full.md).
