# How a site recognises a connection that it has never seen

## The problem

A route move brings a site hundreds of thousands of open connections at once, mixed with a flood of forged
ACKs that look the same. The SYN cookie cannot be checked again, because later packets do not carry the client's
initial sequence number. Timestamps cannot carry a tag, because Windows sends none.

## The two designs

- **Directory.** Gateways publish every opened and closed flow, and each site holds them all.
- **Tag.** The gateway's initial sequence number is a keyed hash of the flow. A site passes any acknowledgement
  within 1 MiB of that hash, and the gateway drops what is forged. It is in `experiments/sequence_tag`.

`build/bin/experiment-sequence-tag` runs both with 4 million flows, 6 gateways, connections that last 300 s and
the 360 million forged ACKs a second of `scenarios/moves.toml`. Pass rates come from 20 million forgeries and
traffic from the real publisher's messages; the rates a second are scaled from those, with 75 bytes of headers a
packet.

| | Directory, 60 sites | Directory, 300 sites | Tag |
| --- | --- | --- | --- |
| Memory at a site | 106 MB, and the filter's 13 bytes a flow | the same | none |
| Updates into each site | 4.3 Mbit/s | 3.9 Mbit/s | none |
| Updates out of each gateway | 43 Mbit/s, 9,300 packets/s | 195 Mbit/s, 20,100 packets/s | none |
| Forgeries that pass | 1 in 20 million | the same | 1 in 677 |
| Forgeries at each gateway | 3 a second | the same | 88,600 a second, 82 Mbit/s |
| Moved flows dropped, after 100 kB of answers | 0 | 0 | 0 |
| After 750 kB | 0 | 0 | 43% |
| After 2 MB | 0 | 0 | nearly all |

The one forgery that passed the directory had hit a real flow's address and port.

## The choice

The directory. At 300 sites it costs a gateway more bits than the tag's leak does, but that cost is fixed by the
clean load, while the leak grows with the flood and lands on the one component that must stay out of it. The tag
also runs out: the busy merchants, who matter most, pass half a megabyte in minutes, and would need a directory
anyway. And a site could not reset a dead gateway's clients without also answering one forgery in 677.

Past a few hundred sites the gateways' fan-out would be the thing to fix, by having sites pass updates on.

## What the first version got wrong

- Openings were gathered for a fixed 2 ms. Working out the 300-site case showed that to be about 120,000
  messages a second from each gateway. The time is now 100 µs for each subscriber, which caps it at 10,000.
- A full filter table gave way only for the flows of *restarted* gateways. An origin that stays down leaves 1.3
  million entries while its clients reconnect elsewhere, which overflows the default table. This came from
  reading the default size, not from a failed run. Flows of a gateway that is dead and has no session now give way too.

## One table for each run

A single table would need an order between gateways to decide whose "closed" counts, and there is no shared
clock. With one table for each run, each is changed only by its own ordered stream, and a snapshot replaces one
table. If two runs claim the same ports, a packet goes to the claim whose cookie is nearest below its
acknowledgement number.

The price is a lookup in every table. A miss in six full tables took about 740 ns on a busy virtual machine, nearly
all of it waiting for memory, and about 590 ns once the six were prefetched together. Only clean packets pay it: forged ones
end in the filter's own table.

## A full flow table

A site whose table was full still answered SYNs and passed on the segment with the cookie. The gateway opened the connection, and the filter dropped all that followed.

Now the site refuses SYNs at `filter.flows`. For a handshake that loses the race, a reset from the site itself would be simplest, but
a second copy of the segment could reach a site with room and run a request that its client saw refused. So the site asks the
gateway, which spends the cookie. The table has a sixteenth more than the limit, because all sites fill it at once and each must record what the others took.
Flows of dead gateways used to give way only when an insert failed, which no longer happens, so they went from 98%.

### The flows of gateways that are gone

That broke the promise of a reset, and it showed once the lab scaled the table with the load: 4.5 million entries for 4 million clients. A dead flow
keeps its entry after its client has been reset, as only one site sees that happen. So after a restart of every gateway the table is as full as before,
and each client that comes back evicts a dead flow at random, often one whose client has yet to hear. The filter then drops that client's packets as forgeries.
At 60 sites and 1:2000, `rule-failures` had 1,319 hangs and `controller-lost` 429. The flows of a paused gateway could not be evicted at all, and sites refused SYNs.

| Option | |
| --- | --- |
| A larger default for `filter.flows` | The living may use it all, and the fault returns at that load |
| Tell all sites of each reset, so that the new flow takes the old one's place | One more stream among all sites, at the worst moment. New clients would still evict the untold |
| Reset any unknown ACK for a while | A reflector for the flood, and it ends living connections at a site that lags |
| **Room of their own, as much as the living have** | 63 MB more at each site. Chosen |

Twice the lines would have meant 7 MB of sketches, which a flood of ACKs reads and no cache here keeps. So two lines share a sketch, and its size is as before.
Past that room, the run that ended first goes first; before, the order was that of the run ids. A failed insert now evicts one flow, where it evicted four.
On 8 sites at 1:2000, with every node powered off for 3 s and clients that wait 20 s, hangs fell from 309 to none. Both runs were short of CPU.
With enough CPU, on 8 sites, `rule-failures` and `controller-lost` then had no hang, late reset or needless refusal.
