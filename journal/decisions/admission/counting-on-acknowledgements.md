# Counting a request when its host acknowledges it

A slow server that cannot bear `Expect: 100-continue` could use only 1/(1+T) of its cap, and [no default can mend that](proof-that-a-request-was-read.md). `count_on_ack` lets its operator choose use over the strict cap.

| Option | Verdict |
| --- | --- |
| Count when the request is written | Not built. After a partition, all that was written would arrive at once |
| Count when the acknowledgement is seen, plus 20 ms as for a 100 | Not built. Linux delays an acknowledgement for 40 ms, which gives at most 94% |
| Look every 50 ms, and date the arrival 40 ms back | Chosen. An answer within 50 ms costs no system call |

A cap of 100, demand of 140, and Python's threads answering in 0.5 s without a 100. One run each, on two cores shared with other tests:

| Case | Result |
| --- | --- |
| Use over spans of 5 s | Median 96.3%, least 94.8%. The default gives two thirds |
| The fullest second, with nothing frozen | 100 |
| The fullest second after a freeze of over 6 s | 400 |

A counted request still reports its silence, so the probe bars a frozen server. That is what bounds the last row.
