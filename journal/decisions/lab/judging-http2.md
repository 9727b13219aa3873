# Judging clients of HTTP/2

## The problem

The lab's judge assumed that a connection's answers come in order, and that a request waits for the answer before it. Applied to streams unchanged, it would have been more lenient than it is for HTTP/1.1.

| Where it would have been lenient | What it does now |
| --- | --- |
| A refusal's 2 s began at the earlier request's answer | They begin when that request reached the application |
| Any new bytes from the client restarted those 2 s, so later streams and control frames would have too | Each attempt records where its bytes end, and later packets do not count |
| A reset stream leaves its connection open, so nothing would have counted as lost | The client gives that connection up, and it counts as reset |
| REFUSED_STREAM is no 503, so nothing checked it | It must not have run, must leave its key free, and without a GOAWAY must have been needed |

The crooked gateway of the judge's tests speaks HTTP/2 too, and each of nine flaws gets the same name as over HTTP/1.1.

## What it found

It found no violation that was due to HTTP/2. [The mission](../../measurements/earlier-figures.md#the-mission-over-http2) scored as it does without. These runs had half of the clients on HTTP/2, and bursts on 30% of
connections. Each was made once at a small scale on three shared cores, and all but `http2` had few rules.

| Scenarios | Result |
| --- | --- |
| `http2`, `faults-gateways`, `faults-partitions`, `faults-overlap`, `lossy-moves`, `merchants`, `slow-app` | Promises 1, 3, 4 and 5 were kept |
| `retries` | Three timeouts without a reset, as it has without HTTP/2. The two that we read in full were on HTTP/1.1 |
| `over-cap` at 1:2000, with a token flood | Promises 1, 3, 4 and 5 were kept |
| `over-cap` at 1:1000 with its flood, beside another run | Invalid, since the cores were full. It broke promise 3 2,895 times, with 30 conflicts on unused keys among them, and promise 5 324 times. It had no duplicate or reordering. We did not run it so without HTTP/2 |

In `http2` the clients of HTTP/2 were two points less often on time, which we first put down to the protocol. The difference arose while a site was dead. Before that, both kinds had the same waits on open connections.
