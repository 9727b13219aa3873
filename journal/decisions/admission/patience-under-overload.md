# Patience under overload

## The problem

A mesh that was offered more than its CPU carries answered less and less on time. At five times its capacity that was 0.06 to 0.34 of the capacity. At full size, gateways
that were all short of CPU [fell to 5%](../../measurements/full-size.md#gateways-that-are-all-short-of-cpu). [The earlier rules](shortage-of-cpu.md) had four faults.

- A handshake that was let in waited 0.8 s behind requests, and the valve aimed at a further queue of 0.4 s. So first requests were late by design, and pools opened more connections meanwhile.
- In a general surge every source is heavy. All were refused from 50 ms, and kept their connections, so the CPU went to refusals.
- Regulars' handshakes passed however late requests were. At full size nearly every client is one, so closing a connection only bought a handshake.
- A gateway that had shed its clients reported a free cap. Once its door was ajar, it was sent guests.

## The rig

Three gateways, each held to a tenth of a core, serve keyed requests that arrive at random. Clients open a connection when theirs is busy, give up after 5 s, and retry twice.
The *whole core* rig has three gateways of two shards on one core without a quota, two sites on another, and two cores of clients. Those cannot offer five times its capacity.

*Goodput* is the answers within 1 s, over the capacity, during 20 s of overload. The capacity is 1,300 a second: old ramps stayed 99% on time up to 1,201 and 1,313.
For the whole core I took 6,000 without a ramp. A saturated gateway has larger batches, so goodput can pass 1. *Recovery* lasts from the return to 0.8 until every second is 95% on time.
A *late failure* came after more than 2 s. Each number is one run, on a busy AMD EPYC virtual machine whose speed drifted by a third.

| Load | Goodput before | After | Late failures before | After | Recovery before, in s | After |
| --- | --- | --- | --- | --- | --- | --- |
| 1.5 | 0.76 | 1.21 | 262 | 0 | 4 | 0 |
| 5 | 0.06, 0.23, 0.34 | 0.92, 1.01 | 18,328, 4,636, 2,734 | 578, 490 | 12, over 20, 9 | 7, 5 |
| 1.1, with the caps at 1.2 | 0.43, 0.50 | 0.79, 0.81 | 894, 1,470 | 77, 33 | 6, 3 | 5, 5 |
| Whole core, 2 | 0.71 | 0.99 | 2,318 | 0 | 6 | 5 |
| Whole core, 3 | 0.52 | 0.95, 1.01 | 4,089 | 0, 7 | 13 | over 20, 6 |

The clients ran out of sockets in the run of 0.06. The 0.99 is of the first version below, and the 0.79 lacked the rule for greedy sources. The machine was slow in the run of 0.95, which was only 84% on time before the overload.
Some later runs also include other savings of CPU, so the 1.21, 0.81 and both 1.01 flatter this change. No key ran twice.

With every voter's sync at 0.3 s, all requests at 0.8 were on time. With one gateway at a third of its speed 87% were, and 91% when an origin died. I did not repeat these three on the old code, which had given 85%, 75 to 91% and 78 to 85% on another day.

## The design

A strained shard takes work only while the wait is within that work's patience: 120 ms for a handshake, 200 ms for a regular's, and 400 ms for a request. That order is the cure.
Handshakes get only the time that requests leave, so closings cannot feed themselves. The door follows the share of handshakes that are taken, and a handshake that is taken no longer yields.

Strain begins about as late as it did. A quicker start would help the first seconds, and would refuse clients for every pause of the machine. A wait is believed only as fast as ticks pass, so a pause counts for 0.1 s.

A strained gateway whose requests wait takes no guests and moves no clients. One that is only buried in handshakes still takes guests, or a flood would stop the detours round a dead application.
Moves that even out the origins are limited to 2% of the share and 100 a second. They could be every answer. These three have unit tests, and their gain was not measured apart.

## Options

| At five times the load | Goodput | Late failures | |
| --- | --- | --- | --- |
| [A prototype](../../../experiments/one_patience/README.md) that counts a claim's time | 1.15, 0.81 | 0, 0 | Measured on another day, against a capacity of 1,000. It takes slow disks for a shortage, and shuts partners out |
| The first version: close with every refusal, and start at 0.6 s | 0.96 | 328 | In the model of a queue it closed all 2,000 clients where half would do |
| The same, starting at 0.4 s | 0.83 | 649 | |
| The old limit on closings, refusing the rest too | 0.70 | 456 | A refusal that closes nothing removes no load, and is retried |
| That limit, answering the rest until 0.8 s, with the door reopening from 3% and not 10% | 0.95 | 133 | Chosen |
| No limit, the 3%, and 80 ms for handshakes | 0.70 | 0 | Only 70% on time before the overload, on cores that were probably slow |

I expected to delete the limit on closings, and the early refusal of heavy sources. Both had to stay. A bot with 500 connections makes a backlog that does not grow, so by reckoning closings alone would keep light newcomers out for seconds.
Only sources that are about 100 requests a second beyond their history are now refused that way. The code is 38 lines longer in all.

## What stands in the way

- **The first four seconds.** In the runs that I read by the second, all late failures of a surge fell there. Every open connection has a request queued before strain begins, and a refusal costs about half an answer. A cheaper refusal would help.
- **Recovery in 3 s.** After five times the load, half of the connections are gone. At 0.8 the spare CPU signs 230 to 340 handshakes a second, and some 1,500 are needed.
- **The wait for a permit is not in the signal.** At the cap's edge, pools grow and handshakes fill the CPU while the shard's own queue is short. That row stays at 0.8.
- **Large merchants lose most.** Pools that retry count as churners. At three times the load, one run served under 10% of their requests on time, and shards reset 12,000 handshakes a second, since churners do not narrow the door.
- A site that is short of CPU is as it was. HTTP/2, distance and the full size were not measured.
