# Merging the two lines

**Problem.** Two lines grew from 68f4c9e. Release 0.3.0 (6056eb3) had about 400 fixes, and stopped at 25,000 requests a second. Commit 69bbb6f carried 60,000, with shards, TCP in user space,
site threads, several machines a site, names, passthrough and Flowspec. It had none of those fixes, and [had been set aside](unreleased-work.md).

## The decision

| Option | Outcome |
| --- | --- |
| Port one feature at a time | Not tried. Only the site's half separates cheaply. Shards change admission, the ledger and flows together, so each stage needs glue that the next throws away |
| Take one side of each conflict | Not tried. Many fixes lived in files that 69bbb6f deletes |
| **Merge at once, by folder, with 69bbb6f's structure and 0.3.0's behaviour** | Chosen: cb018bff. A trial merge had 219 conflicted files |

Five designs of 69bbb6f stayed out, since later work had replaced them: [inferred reading](../admission/proof-that-a-request-was-read.md), [the 4.1 s stall deadline](../flows/survival-before-the-reset.md),
[looser judges](../lab/what-the-judges-allow.md), [answers at winning voters only](../ledger/every-voter-has-every-answer.md), and following etcd's log.
`scripts/lost-tests` checks that every test of either line survives or has a line in `tests/successors`. The price is that mesh format 3 cannot talk to 2, so this upgrade restarts the whole mesh.

## What git did not show

Many fixes assumed one process, one thread or a kernel socket. These were foreseen.

| Assumption | Now |
| --- | --- |
| A claim's owner is a gateway's run | A shard's run derives from its gateway's. With that mapping broken, 23 of 40 payments ran twice |
| One process enforces key editions, and waits for its answers at a stop | Shards enforce them and report. A stop waits for every shard |
| One process sees every permit | Each shard counts in the runtime file, and the supervisor inherits a dead shard's permits |
| Limits on a source's uploads, bodies and decoders are local | They are gauges in shared memory |
| A client has a socket to ask and to abort | `Transport` answers for both kinds of TCP |
| A site sends from one socket | [Rules in the kernel](../site/keeping-to-the-backhaul.md) cover every thread. Without them 2,634 packets leaked |
| Rival claims and dead ends go to the gateway | They go to its shards |
| The chain's expiry is read from a live OpenSSL session | It is kept with the client's certificate |
| Fields of stored orders have one meaning | 0.3.0 keeps its numbers, and the others moved |

These showed only once the merged tree ran.

| Fault | Fix |
| --- | --- |
| A host that left or joined a default service was charged twice | [Its keys are sought in both scopes](../ledger/names-that-move.md) |
| Racing shards exceeded `max_in_flight`, and some starved | Count before looking, and [take turns](../admission/turns-among-shards.md) |
| [One service's flood shut the door on the others](../../bugs/admission/one-services-flood-shuts-the-door.md) | A flooded service counts only what it is granted |
| [Sites heard of a recovery before the shards](../../bugs/admission/door-opens-before-the-shards-know.md) | One ticker tells both, in order |
| A resumed TLS 1.2 connection had no name | The name comes from the hello |
| A divided budget left a shard 46 MiB for sockets | [Shards share it](../../bugs/admission/one-source-fills-socket-buffers.md) |
| The fast path had no persist timer | [It probes a closed window](../../bugs/flows/paused-reader-dies-in-a-move.md) |
| A host name bypassed `public_applications` | Its unlisted public addresses get no requests |
| tcmalloc kept finished decoders' pages: 427 MB against a limit of 320 | Shards give them back |
| The rig's switch for kernel TCP did nothing | [Shards read a variable](../lab/testing-the-kernels-tcp.md), and a test checks the switch |

## What a second reading found

A model that had not done the merge read all 417 `bug-*.md` entries. Of the 14,236 lines of code that the fixes had added to `src`, 1,486 in 168 files no longer stood anywhere unchanged.
It read those, and most of the code that replaced them. Where the lines were unchanged, as in the store and most of hiding, it did not read them again.

Four fixes no longer held, and no test had noticed. Each now has one that fails without its repair.

| Fix | What had become of it | Repair, and its test |
| --- | --- | --- |
| [A hoarder loses its sockets](../../bugs/admission/one-source-takes-all-sockets.md) | Admission could spare passthrough connections, and the server could name them, but nothing joined the two. They ignored eviction and counted as leaving for ever, so no hoarder was evicted | One argument. `cannot_be_evicted` |
| [No answer goes into a dead end](../../bugs/flows/answers-sent-into-a-dead-end.md) | With sessions over IPv6, each thread learnt the router from its own clients. The site reported a way out once any thread had one, and the others dropped paid answers | Threads share routers. `every_thread_of_a_site` |
| A reload [revokes](../../bugs/tls/revoked-client-keeps-websocket.md) and [hides](../../bugs/hiding/streams-keep-old-hidden-list.md) at once | A new host name held back the whole reload until DNS answered, after the command had reported success | Only that service's applications wait. `name_server_that_hangs` |
| [A server leaves the `barred` file before it is used](../../bugs/admission/crash-beside-a-server-that-is-off.md) | Two tickers did those two things, in either order. After a crash within that 0.1 s, the next run would hold too few permits for it | It is barred while it is listed. `Limbo.*` |

For the second, calling a site a dead end until every thread had a router would have been one word. But a thread whose queue gets no client would keep it one for ever.

**Left open,** by reading alone:

- Passthrough closes towards the application in order, and [is not counted among spent ports](../../bugs/proxy/uploads-use-up-ports.md). About 470 such connections a second to one server would use them up.
- A gateway serves before it has looked up other origins' names, and cannot hide their addresses until it has.

### The checks

| Change | Verdict |
| --- | --- |
| [Two bounds on open bugs](../lab/bounds-on-open-bugs.md) were widened after they failed | Restored |
| The independent judge excused a cut answer when any host of a detour failed | Restored for connections whose gateway is known: a sibling excuses nothing |
| That judge knows a connection's gateway only once a request has run there, or it has needed the kernel | Weaker, and left. Until then any gateway's fault excuses it. The judge prints how many are known |
| A /24's first burst of SYNs is held to its limit within a quarter, where it was within one | Weaker, and left: the filter now samples quiet networks. The next second is still held to within one |
| Shortened ranges past 32 MiB passed in 0.3.0, and are now an expected failure | Against our rule, and left: [serving them lets an address out](../hiding/hiding-withholds-what-it-cannot-search.md). Another test took the old name, so `lost-tests` saw nothing |
| A client that has yet to check its `connect` was sent no ICMP error, and now may be | Left. A probe follows and clears it, and the test looks for the error 200 times in place of once |
| A node on a site's host may send by an uplink that has a route to another node | Kept. That provider sees its address anyway. A new test shows that nothing leaves before that route, or after it |
| The lab's judges, and system tests side by side | As strict as before |

`Detours.OneServiceLeavesAndAnotherStays` failed 2 of 32 runs. When one host's shard got 20 of its payments, that shard asked for a [trial](../proxy/trial-of-unread-bodies.md), whose two requests the test
counted as guests. It now leaves them out, and passed 96 of 96, seven of them with a trial.
