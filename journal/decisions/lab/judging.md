# Judging a run from outside

The lab has to be able to prove the product wrong, so no check may read the product's counters, and none may cry wolf.
These are the decisions that took thought, and the mistakes that runs exposed.

## Seeing a site's rule version with packets

A probe that is dropped looks like a probe that was lost. Pairing it with a control probe helps, but silence stays weak
evidence. So the markers are arranged to make an *answer* the evidence in both directions. Each write blocks a fresh
address and frees older ones. An answer from the blocked one proves that the site is behind the write, and an answer from a
freed one proves that it has it. A rollback is then two answers in the wrong order. One answered probe is a violation;
silence must come twice running, between answered controls.

For open connections I considered three ways, and built only the last:

- A real connection pinned to each site. Its requests would eat the cap: 60 sites at five a second is the whole of it at 1:1000.
- Keep-alive probes. Linux answers at most two a second on a socket, and the answers do not say which probe they belong to.
- A byte of old data. It is exempt from that limit, and the kernel's duplicate SACK names the byte, so the probe's number can ride
  in the sequence number. Two connections serve every site, and cost the application one request each.

It passed its test against a real kernel socket at once, and then saw no case at all in the first real runs, which still
said "kept". The connections had never opened: the wire sent their packets to the namespace with timestamps. Only the
count of cases by kind showed it. That count is now the first thing to read in a report.

The first real catch was the build's. The compiler cache served an old XDP object, which enforced no rule, and one run showed
975 violations while the product acknowledged 3,000 changes a second.

## A 5% miss that broke no promise

The first whole run scored 94.7% on a quiet mesh with every promise kept. The lab was at fault: clients behind one NAT address
were spread over both client namespaces, and the wire delivers by address. But the checks should have objected to SYNs that
reach a working site and are never answered, since that is a silent refusal. "SYN ignored" was added for it.

## Chance matches of a hidden address

A mission run sends tens of millions of SYN-ACKs. With 20 hidden addresses and some 16 offsets of random bits in each, a few
chance matches a run are to be expected. A tolerated count would hide a rare leak, so a match is judged by the field it lies
in, and those set aside are counted in the report. The price is that an address leaked *as* a sequence number would show only
in that count.

## Violations that were the checker's

Random fault schedules on small meshes gave these. Each was traced in the history before anything changed.

| Reported | What had happened | Now |
| --- | --- | --- |
| hole | A client timed out and closed. Its retry was answered elsewhere. Then the route came back, the closed socket delivered its old pipeline, and the gateway rightly replayed the first request and passed on the second | An unread answer may be a replay if another attempt had been sent |
| hole | A pipeline waited through an 8 s pause of its origin. Its client had gone, so a refusal could not have been read | An unread answer may be a refusal while a gateway is in trouble. This one is a doubt and no proof: under TLS the lab cannot see an answer that nobody read |
| late reset | The clock ran from a packet that a healthy gateway had acknowledged, during another gateway's outage | It runs from the unanswered request, and from its own origin's last fault |
| hang | A request timed out in the client's own queue, behind others that were being answered | It runs from the last answer |

More came from full runs with no steering, where links lose 80% of their packets. A client's last packet arrived, and it
then timed out in silence. I guessed that this packet had been acknowledged while later bytes were lost, and recorded sequence
numbers to prove it. They showed the reverse: the packet was a tail loss probe, and the bytes *before* it were waiting for a
retransmission timer of 25 s. So a timeout is excused if the first unacknowledged byte never reached a working site. The history also
holds lost ACKs and ICMP errors, without which an answer can stall for no fault of the mesh.

One kind was left strict. With a client timeout of 2 s, a site outage of 2.5 s loses connections whose last packet did reach a
working site, and that counts against the 95%. No mesh could pass it, but the promise excuses only a client whose every packet
went to a dead site.

## Violations that were the product's

Of 47 random fault schedules (1 to 5 sites, 1 to 4 origins, 75 s each) and the shipped scenarios, these held up:

| Reported | Cause |
| --- | --- |
| SYN ignored, over 1,000 in one run | A sharper rule against bots banned clean clients who were working off a backlog after a flood or a fault. The bots' own scenario could not show it, and neither could any check but the one that the lab's NAT mistake had prompted |
| needless refusal | New connections filled the nearest origin to 87% of its cap while another stood nearly idle, so its established clients got 503s |
| hang | Half an answer, then silence for 15 s, while a path to the origin was cut. It did not recur once the gateway's retransmission timer was capped |
| damaged answer | A redirect's body of 1.4 MB was too long to inspect, and was replaced without a sign |
| cap left unused | 93% to 94.9% of the caps in single 5 s windows of excess demand |

## Punctual clients

One worker process held all 4,000 connections and the bots, which the descriptor limit allows. On a machine at load 80 it ran
up to 4 s late. I suspected the shared memory file stalling on a busy disk. The late seconds, though, were those of the opening
round and of the bots' bursts, so the likelier cost was TLS handshakes. Workers are now counted by handshakes a second, bots have
their own, and the clients' run at a higher priority. The next runs at the same load were valid.

Part of the cause came to light later: that machine's OpenSSL offered P-384 first, so the clients now ask for X25519. At 1:100
the opening round, open-loop at 2,880 handshakes a second, left 33,754 of 40,000 clients without an answer on 8 cores. That round
is not scored, so it now waits for answers.

## The history was text

JSON lines were chosen because a developer who is told "connection 449 hung" can grep for it, and every false violation above was
settled that way. They did not survive the full size ([judging-in-parts.md](judging-in-parts.md)), but `seawall-lab history` prints the same lines.

## The excuses were reviewed, and most were taken back

A second model held each excuse above against the promises' own words, and found five weaker than them. Each had a true
story behind it, but each would also have hidden a real fault.

| Excuse | Outcome |
| --- | --- |
| An unread answer may have been a refusal, or a replay of a retry that was merely sent | Removed. Only an earlier receipt excuses a hole |
| A timeout or late reset whose next byte never arrived | Removed |
| No refusal is needless while answers are slow | Removed. The promise puts that condition only on the use of the cap |
| Every fault at the connection's origin restarts the 5 s | Narrowed to one restart. Exactness needs the connection's gateway, which the history lacks |
| A binary match inside a TCP header is chance | Kept, and counted in the report. A full run sends tens of millions of cookies, so flagging these would fail runs at random. An address written into sequence numbers would show only in that count |

## A second review, against the text line by line

The two excuses that were left went once the lab could see more.

- **Whose gateway.** The application sees the address that a request came from, which names the gateway. A sibling's fault no longer
  restarts the 5 s, nor takes a lost connection out of the 95%. Nor does the 10 s of rejoining, during which a fault at any origin had
  excused every half-accepted connection.
- **Lost packets.** Any loss used to restart the 5 s, so a site that swallowed a packet was excused by the loss of its repeat. I considered no
  restart at all. Then a live gateway would have to reset every request that a full link delays by 5 s, which is the opposite of
  surviving. So a loss now counts only if the gateway lives and has acknowledged all that arrived in order. That needs the packets' sequence
  numbers, which had been about to be removed as unused.
- **Addresses in a TCP header.** A sender is free to choose only two fields, and only in its SYN. A mission run makes tens of millions
  of cookies but only thousands for clean clients, and a site cannot tell the two kinds of SYN apart. So a match in one of those thousands is a
  violation. A decoy address as a control was considered and dropped, since comparing two counts is a tolerated count.

One line is a judgement. Behind a link that lost 80%, two clients answered a gateway's keep-alive and then timed out, while every copy of
their request had been lost. A packet did arrive, so the letter of the promise calls that a hang. But the gateway cannot know when a client
will give up, and resetting all such connections would lose those that recover. Bare ACKs had never counted, and still do not while bytes are
missing. The report counts these timeouts under their own name.

That excuse was later given a deadline, once the gateway [reset such connections](../flows/ending-connections.md#connections-that-stand-still). The new rule was
added beside the old ones, so it can only find more. Its first version took a second segment for a sign of the stall even if no cookie had come
before it, although the filter must drop that one.

One accusation is known to be too harsh, and was left. A cut between two origins counts their gateways as out, though every site reaches them. A client that
times out behind a full link meanwhile is then said to have been owed a reset.

| Also found | Direction |
| --- | --- |
| A reset before any byte was acknowledged could be any time late | Too weak |
| Demand counted as excess only from 105% of the caps; refusals in the closing round were not judged | Too weak |
| A connection whose packets were all lost on a live site's link was left out of the 95%, as if the site were dead | Too weak |
| A first request whose bytes never arrived could be called half-accepted | False accusation |
| Clients that alternate between two sites, and connections opened after an event, counted among its survivors | Too weak |
| Frames that are not IPv4, such as ARP, were not scanned | Too weak |
| A gateway cut from one site counted as out of order if the event named the gateway first | Too weak |
| For 10 s after an origin returned, its receipts counted as demand while its cap did not count as live. This made 300 requests a second an excess over 240, with the real caps at 360 | False accusation |
| A drained gateway, and one that no site can reach, counted towards the live caps | False accusation |
| My first mend of that took a gateway for stopped all through its drain, which can last minutes, and so hid a partition meanwhile. The lab now records when the process leaves | Both |
| Two partitions of one node could be paired with each other's ends | Either |

### A held key

A gateway that is cut off in mid-claim answers 409 `key_held`, since a 503 would promise a free key. At first the check called that a used-up key
whenever a 503 had come before, and then only if the ledger had been in trouble at the 503. `rule-failures.toml` still gave 22 of them. In the five
examples the 503 was for the cap, and the retry's own claim met the loss of the majority. A retry that finds an earlier claim gets `key_running`
or `key_outcome_lost`, so those are what the check now looks for. This one distinction rests on the product's own word in `Seawall-Status`.

## Deadlines from the promises alone

A review found that the deadlines for a stalled connection, 25 s and 70 s, were the gateway's own plus 5 s, and that one commit had moved both
together. Such a judge cannot fail the product for being slow. The promises' numbers now stand in one header, `limits.hpp`.

| Check | Was | Is | Why that number |
| --- | --- | --- | --- |
| A stall ends in a timeout | A hang after 25 s or 70 s | After 5 s | The only deadline in promise 5 |
| Demand that excuses a refusal | From 4 s before the request, for "word of a closing door" | From 3 s | An excess request's 2 s, and the cap's window |
| Announcing but silent; every site withdrawn | 3 s | 2 s | Promise 2 |
| Use of the cap | With answers under 50 ms | Up to 2 s | Promise 3 |
| Clients that reached only a dead site | Counted towards the 95% | Left out of the share | They are "no violation", but they did not survive |

The 10 s that a node gets to rejoin, and the 20 s for an acknowledgement, have no counterpart in the promises. They stay as allowances.

**Two counts of hangs.** The promise excuses a timeout only if no packet could arrive. By those words a client that is first heard a second
before it gives up has hung, and so has one whose only packets bore no cookie, which the design forbids answering. `hung_strict` counts them all.
I considered making that the verdict. Then a full link would break promise 5 for any mesh, and the verdict would stop telling a fault from bad luck.
So the verdict gives the mesh the promise's 5 s from when it could have known, and the strict count is printed under it. In a minute of `over-cap.toml`,
whose clients wait 10 s, ea4fce2 had 0 by the one count and 23 by the other.

**Timing a refusal.** The lab sees a request reach a site and the client read the 503, but not the gateway's queue. So the way back and the longest
round trip on the backhaul are taken off, and a lost packet restarts the clock. A check of refusals alone would reward a gateway that never refuses
and serves after 12 s, so receipts are timed too while the caps are tight. The same run, starved on 3 cores and so not valid, gave 3,566 late refusals and
1,531 late receipts, none of which the old checks could see.

**One condition became gentler.** An application slowed to over 2 s still counted in the live caps, so any refusal was needless, even with the other
origins full. It now has no live cap, and its clients are owed whatever room the others have. A [review](../../measurements/independent-check.md#what-had-been-loosened) undid that for
refusals, since the lab's slow application still reads. It is still left out when the use of the cap is judged.
