# Sharing datagrams

## The problem

A shard bundles the frames of one turn that are for the same thread of the same site. At full size it sends 1,700 answers a second to dozens of such threads, so few share a datagram.
Each request also draws a bare acknowledgement, since its claim outlasts the 25 ms for which that is delayed. While any link is troubled, probes and nudges add more:
one gateway of a full-size run sent 16,500 of them a second, beside 10,000 answers. With 16 sites, `sendmmsg` was 16% of a shard's time.

## Options

| Option | Outcome |
| --- | --- |
| Hold the acknowledgement until the answer | Not built. A client would measure the claim as part of its round trip, and so repair each loss later |
| Tick every 50 ms | Not built. On paper it saves half as much, and doubles the bursts |
| Probe only flows that have been silent for a whole period | Not built. On paper it saves a third of the routine probes, but a client whose route has moved unseen waits 12% longer for one |
| **Let such frames wait one more tick for a datagram that goes their way** | Chosen |

A frame waits only if something went to that thread during the tick that has just ended. So on a quiet way an acknowledgement is as quick as before, and on a busy one it takes 50 ms at most.
Retransmissions, resets and the help for a known stall never wait. Frames for one thread keep their order.

## Measurements

`bench-gateway --only steady` with one shard, 1,700 requests a second and 16 sites, on five cores of a busy AMD EPYC virtual machine. Both took four turns, alternately, and both
[begin requests together](../proxy/beginning-requests-together.md). Packets are all that the shard sent, those to the application and the voters included.

| | Shard, µs a request | Sites | Packets | The shard's context switches |
| --- | --- | --- | --- | --- |
| Without | 146, 171, 147, 143 | 251, 274, 278, 235 | 104,000 | 16,300 |
| With | 138, 167, 141, 143 | 235, 260, 248, 225 | 90,900 | 13,800 |

That is half a datagram less for each request. The gain at the shard is within the noise. This load has no probes, so their share was not measured.
With 4 sites and 4,000 requests a second a shard, bundles are full anyway, and it saved no packets.

## A mistake

At first the acknowledgement of a client's FIN could wait too. Its flow may be forgotten meanwhile, and a shard with no flows ticks only twice a second.
`HybridTcps.NeedNoSocketToCloseBeforeTheClient` showed the late acknowledgement. Nothing waits now once a flow has ended.
