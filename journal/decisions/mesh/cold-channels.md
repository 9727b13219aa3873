# Overlapping the cache misses of a lane with many peers

## The problem

At full size a shard talks to some hundreds of lanes, and meets each about once a turn. Its requests evict all of that between turns.
In the profile of such a gateway, `PeerView::find_in` took 4.7 µs a request and AES-256-GCM 12, several times what its bytes need.
A packet walked a chain of cold objects, one miss after another: a slot, its list of lanes, the lane, the channel, two replay windows and a key of 1 KB.
No benchmark showed it, since they have few peers and the machine here has 260 MB of cache.

## How it was measured

A throwaway benchmark has one lane among 80, and flushes the heap from the cache before each batch of 24 datagrams, of 60 and 600 bytes in turn.
That is the worst case. Old and new ran side by side on a busy Xeon virtual machine, and each figure is the median of 600 batches.

| ns a datagram | Receiving | Sending |
| --- | --- | --- |
| Before | 1,200, 1,589, 1,375 | 1,500, 1,900, 1,688 |
| **After** | 550, 576, 583 | 829, 849, 848 |

With about eight datagrams for each request, that is up to 6 µs at a gateway. This is worked out, and was not seen on a mesh. The steps were not measured apart.

- The socket shows a lane each batch before it hands it over, and the lane fetches every packet's channel, windows and key.
- A sender fetches its key when the first bytes are queued, and seals at the end of the turn.
- A slot holds its lanes inline, and the fields that every packet reads lie together.

## Fewer acks

A steady stream was acknowledged every 10 ms, so a stream with a message every 9 ms got nearly an ack for each. The period now grows by an eighth of the round trip, as the ledger's did.
At 100 ms, 1,000 such messages get at most 450 acks, in `LaneTest`. Senders of 0.5.0 already allow for a quarter. A lone message and a gap are still acknowledged at once.

## What was left alone

| Idea | Why |
| --- | --- |
| `UDP_GRO` | A prototype saved up to 9 µs on veth. But a card merges datagrams by addresses and ports, which a node's lanes share, and the first one's lane would get them all. Each lane would need a port of its own |
| Fewer pings | By count they are 1,800 datagrams a second at a gateway and 660 at a site, about 1 µs a request at each. They also time the verdict on a dead node |
| The streams' maps and deques | Under 5 µs in that profile, spread over a dozen functions, before the ledger and the directory began to send fewer messages |
| Holding a client's bare ACK for a turn, to share a datagram | On paper a quarter fewer datagrams towards gateways, or 3 µs. It would slow every download's start |
