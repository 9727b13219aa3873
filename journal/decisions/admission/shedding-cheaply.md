# Shedding must cost less than answering

## The problem

One shard with 20,000 connections carried 10,100 keyed requests a second. Offered twice that, it answered 0.61 of its peak, and 0.41 in a second run. At full size a gateway that fell behind stayed down.

We first blamed the controller, which goes by the wait at the head of a queue, and meant to give it the queue's length. A trace of each tick showed something else. While the shard refused seven requests of eight
and closed all their connections, it got through about 600 a tick, where it had answered 1,000. So the wait rose to 1.8 s, and by the time it fell every connection had been closed, and had to be won back with a handshake.

The [fast path](../flows/tcp-in-user-space.md) closed only after its client. Each `Connection: close` therefore made a kernel socket by `TCP_REPAIR`, only to send a FIN. On a full-size gateway the count of hand-overs followed the count of closed clients, at 3,000 a second.

## Options

| Option | Outcome |
| --- | --- |
| Send TLS's closing alert, and keep our FIN back until the client's | Ruled out on paper. A client that reads to the end of the stream would wait for a timer |
| Send the FIN, and forget the connection once it is acknowledged | Ruled out on paper. The client's own FIN would draw a reset, and some systems then drop an answer that has not been read |
| Make the socket if the client has not closed within a timeout | Ruled out on paper. The kernel would send the FIN again, which the stall watch counts as a loss on that link |
| **Let the fast path also follow its own FIN** | Chosen. It keeps one more state, and a closed connection stays until its flow is forgotten, or for 60 s. A lost FIN, a gap or an upload still goes to the kernel |

## The gain

One run of each at 20,000 offered, on one core of a busy AMD EPYC virtual machine:

| | Answered a second, from 1 to 4 s | In the next 10 s | Longest wait in the shard |
| --- | --- | --- | --- |
| Before | 1,872 | 4,160 | 1.8 s |
| After | 11,930 | 10,462 | 0.65 s |

On the strength of that run the controller was left as it was, which was a mistake. In [repeated runs](../../measurements/earlier-figures.md#a-gateway-beside-nginx) on a quiet machine, two shards answered only 0.51 to 0.57 of their peak
from 4 to 9 s into the overload. A shard with a third of a core answered 0.70 to 0.88. Those runs were not traced, and did not include the tree just before this change. Our first guess may be right after all:
a close shows at the head of the queue about a second later, and by then too many have been closed.

The trace showed a second fault. Handshakes give way to requests for 0.8 s, and that one wait went into the average from which the next ones' wait is foretold. A queue of 300 was then thought to take 3.9 s,
so newcomers were reset. Now no step counts for more than 50 ms. That was not measured by itself.
