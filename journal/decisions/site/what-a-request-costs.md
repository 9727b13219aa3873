# What a request costs a site of a large mesh

## The problem

In the first seconds of a full-size run of `98af22d8`, a site's forwarding threads took 71 µs a request and its main thread 27. The threads woke 2,800 times a second for 5,000 requests.
The main thread's largest item was a cache miss in the filter's flow table, for each flow that opens or closes anywhere in the mesh.

## How it was measured

`bench-site 4 6 13500` is the mean site: four threads, 13,500 packets a second each way, 4 million flows, and 30 gateways of six shards that seem 100 ms away.
A request is about 5.4 packets. Old and new ran in turn on four cores of a Xeon virtual machine, whose other load moved every figure by up to half. So compare only within a group.

| ns a packet | Forwarding threads | Main thread | The benchmark's gateways, as a yardstick |
| --- | --- | --- | --- |
| Before | 10,759, 6,927, 10,163 | 3,224, 2,489, 3,390 | 16,144, 11,335, 15,735 |
| **Turns of 6 ms, not 2,** and [fewer acks](../mesh/cold-channels.md#fewer-acks) | 7,137, 5,157, 8,029 | 2,894, 2,281, 3,209 | 15,501, 10,771, 17,692 |
| | | | |
| That again | 7,076, 6,112, 6,267 | 2,777, 2,534, 2,438 | 15,577, 13,774, 14,601 |
| **The filter's lines fetched ahead,** and [the mesh's channels](../mesh/cold-channels.md) | 6,912, 6,248, 6,053 | 2,380, 2,278, 2,097 | 15,968, 14,060, 13,827 |
| **And a packet's place among the recent flows** | 5,680, 5,939, 6,087 | 1,993, 2,108, 2,179 | 13,669, 13,629, 14,144 |
| | | | |
| That again | 5,888, 5,454, 6,327 | 2,079, 1,977, 2,238 | 14,244, 12,864, 15,032 |
| **The directory on huge pages** | 5,728, 5,624, 5,572 | 1,888, 1,874, 1,805 | 13,865, 13,253, 13,110 |

Longer turns save the threads 21 to 34%. In `bench-gateway --only steady --gateway-cores 1` they took sites from 75, 78 and 87 µs a request to 56, 67 and 68.
The fetching saves the main thread about an eighth, and huge pages 5 to 19% more.

The threads gain little from either here, and the recent flows' 2 to 3% against the yardstick is within the noise. I kept them because this machine has 260 MB of cache, and in the full-size profile those lookups were 9 µs a request.
None of this has been measured at full size.

## The price

- **The median wait grew by 4 ms,** from 124.2 to 128.2, since a request crosses its site twice. That is only where the gateways' majority is 100 ms away. At 25 ms or less a turn is still 0.5 ms,
  and a thread with under 160 arrivals a second never waits.
- A thread reads 512 packets from the filter in a turn, so a sleep of 6 ms could have capped it at 85,000 a second. The queue now says when it has more, and no sleep follows.
  At its limit on four cores the site carried 890,000 packets a second, against 826,000 before, in one run each.
- The index of the directory has 16 parts, not 64, so that each fills huge pages. A part that grows holds up forwarding four times as long, which I did not measure.
  On a host whose memory is fragmented, the kernel may also compact it then.

## What did not help

Under `strace`, a slow thread never slept, since a turn of over 0.5 ms counts as full. So I tried 2 ms. With two threads and 50,000 packets a second each way, a packet took 3,497, 3,648 and 3,650 ns, against 3,285, 3,768 and 3,339. It was dropped.

## The least that a site could cost

These are estimates for the mean site with sockets, from [the costs of its calls](site-threads.md#the-way-out) on EPYC machines.

| µs a request | |
| --- | --- |
| 3.4 datagrams of the tunnel, each with 1.6 packets, at 2.7 | 9 |
| 2.7 frames to clients, at 2.3 | 6 |
| Cipher, copies and parsing | 3 |
| Three cache misses for each of 2.7 packets in the filter, and as many in the thread, at 0.15 | 2.5 |
| 5.2 changes to the directory, each with four misses that overlap | 1.5 |
| 170 wakings a second of one thread and 125 of the main one, at 45 | 2.5 |
| Pings, leases and updates: 1,300 datagrams a second | 1 |
| Sum, without changes to the rules | 26 |

The benchmark now shows about 40, without the filter and the rules.

## What stands in the way

A thread's profile is now flat: no function has a tenth, and the largest are the kernel's work for each datagram. Two changes of design are left, and neither was built.

- **Fuller datagrams.** A site's packets scatter over 60 to 180 shards, so few share one. Only sending a site's flows to fewer shards would change that.
- **Fewer threads at a quiet site.** Each wakes 167 times a second whatever it carries, which is about 1.5 µs a request for each thread. Both ends find a flow's thread by its hash, so one thread would have to serve several lanes and hand them back in a burst.
