# Getting rule changes through the store

The goal is 50,000 changes a second with little delay, and 250,000 if possible. All figures here are from a machine at a load of
60 to 150 on 32 cores, so they compare designs only roughly.

## One write at a time

The store may apply concurrent writes in any order, so the first log kept one write in flight and batched what queued behind it. It
carried 50,000 changes a second. Offered 250,000 it acknowledged 162,000 with 60 sites, and offered 400,000 only 142,000 with six.

The first guess was the leader's editing thread, which parses and checks every change. It was a third busy. Polling the leader's
versions showed the head advancing nine versions at a time, every 450 ms: a 2 MB write through etcd's JSON gateway took that
long, and each version waited for the write before it as well as its own. A change cost about 11 bytes, since its undo record
repeated the version that had written the old rule.

## Uploading pages beside the write

The second design sent large runs of pages in writes of their own, and named them in the state afterwards. Undo records lost their
version. Six sites then acknowledged 225,000 of 400,000. It did nothing for small versions, which still waited for the write ahead.

Slow runs also tended to be those whose leader was far from the lab's console. The lab called the leader directly, on forty
connections that each sat idle for 2 s and, we believe, left slow start anew for every call. With the lab calling the nearest
controller, as the `seawall` command does, three runs with four sites gave 293,000 to 317,000 wherever the leader was.

## Several writes in flight

The design that stayed gives every write a numbered copy of the state, and counts a write once all before it have taken effect. It
needs no separate uploads. The one new rule is that a write may take effect and never count, so it may erase only what an earlier,
counted write has replaced. With 60 sites and a million rules at 50,000 a second:

| | Median delay by half minute, first five minutes | etcd's memory |
| --- | --- | --- |
| One write at a time | 390 to 580 ms | Level at 1 GB after nine minutes |
| Five in flight, nearest controller, `GOGC=30` | 250 to 510 ms, most under 350 | Level at 390 MB after five |

etcd keeps its last 5,000 entries in memory, so more and smaller writes cost it less. The three changes were measured together.

## Asking faster made an overload worse

A site whose proof was getting old asked eight times as often, to get through heavy loss. In one ten-minute run the machine's load
passed 130, the lab's own clients started 2.7 s late, and all sites lost their leases several times. Late answers make every site
urgent at once, which multiplies the packets on a network that is already behind. We did not separate that effect from the plain
lack of CPU. Sites now ask four times as often when answers are late, and ten times only when the mesh measures loss. The next
ten-minute run, at a load of 60 to 130, had no lapse.
