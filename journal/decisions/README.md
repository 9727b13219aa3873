# Design decisions

Each decision is current unless it is marked as superseded.

## The retry ledger

- [A key is claimed twice while its scope changes](ledger/changing-a-key-scope.md)
- [Every voter has every answer](ledger/every-voter-has-every-answer.md)
- [Only an operator founds a store](ledger/founding.md)
- [Freeing keys in bulk](ledger/freeing-keys-in-bulk.md) (superseded)
- [The ledger: votes without ballots, and disks that may be old](ledger/ledger-claims.md) (partly superseded)
- [A store of our own for the ledger](ledger/ledger-store.md)
- [Changing the ledger's voters without stopping](ledger/ledger-terms.md)
- [The ledger under load: fresh pages, and 500 owners](ledger/ledger-under-load.md)
- [Keys of a name that moves to another service](ledger/names-that-move.md)
- [Proving `ledger.key` after an upgrade](ledger/proving-the-ledger-key.md)
- [Receipts for a lone disk](ledger/receipts-for-a-lone-disk.md)
- [Recording how keys are made](ledger/recording-how-keys-are-made.md)
- [Resolving by an explicit list](ledger/resolving-by-an-explicit-list.md)
- [How an application says that a request did not run](ledger/saying-not-run.md)
- [Telling clients apart without a token or a subject](ledger/telling-clients-apart.md)
- [Two gateways at two origins failing together](ledger/two-voters-at-once.md)
- [What the ledger cannot know](ledger/what-the-ledger-cannot-know.md)
- [Who gets a stored answer, and which answers are stored](ledger/who-gets-a-stored-answer.md) (partly superseded)
- [One search for a request's key](ledger/one-search-for-keys.md)
- [Nothing is said of a key until the voters have stored it](ledger/stored-before-believed.md)
- [Double charges without a fix](ledger/double-charges-without-a-fix.md)
- [Which of a key's attempts decides](ledger/ordering-attempts.md)
- [An equal request under another certificate](ledger/renamed-certificates.md)
- [When a claim ends](ledger/silence-ends-no-claim.md)
- [Waiting after a reboot](ledger/waiting-after-a-reboot.md)
- [What a key costs the ledger](ledger/cost-of-a-key.md)
- [Rosters in a large mesh](ledger/rosters-in-a-large-mesh.md)

## The cap and fair admission

- [The backlog after an outage](admission/a-backlog-after-an-outage.md)
- [The cap, and an application that stops reading](admission/a-frozen-application.md)
- [The cap: loans that lapse, and a door that rations](admission/cap-shares-and-door.md)
- [Counting a request when its host acknowledges it](admission/counting-on-acknowledgements.md)
- [Inheriting a silent gateway's share](admission/inheriting-a-share.md)
- [An attacker with a whole /48 or /32](admission/ipv6-rotation.md)
- [Knowing that a request was read](admission/knowing-that-a-request-was-read.md)
- [One order of sources](admission/one-order-of-sources.md)
- [Proof that a request was read](admission/proof-that-a-request-was-read.md)
- [Relieving a site that is short of CPU](admission/relieving-a-site.md)
- [Sharing scarce room by traits](admission/sharing-by-traits.md)
- [Shedding must cost less than answering](admission/shedding-cheaply.md)
- [Overload when one role is short of CPU](admission/shortage-of-cpu.md)
- [Showing a request flood, and shedding its sources](admission/showing-and-shedding-floods.md)
- [Telling bots from merchants](admission/telling-bots-from-merchants.md)
- [Whose waiter gets the next permit](admission/turns-among-shards.md)
- [Remembering unconfirmed requests across a reboot](admission/unconfirmed-requests-across-a-reboot.md)
- [What a client can make a gateway hold](admission/what-a-client-can-hold.md)
- [Who is refused under excess demand](admission/who-is-refused-under-excess.md)
- [One table of limits, with one ranking](admission/one-table-of-limits.md)
- [Tell a quiet source's requests in sums](admission/news-in-sums.md)
- [Patience under overload](admission/patience-under-overload.md)

## The gateway's proxy

- [What the proxy itself spends on a request](proxy/a-requests-own-cost.md)
- [Reloads, failing servers and scarce connections](proxy/connections-to-applications.md)
- [Running a request at another origin](proxy/detours.md)
- [Two ways to lose a request between answers](proxy/drains-and-holes.md)
- [Shards, and a supervisor that no request waits for](proxy/gateway-shards.md)
- [Handing a gateway's connections to a new process](proxy/handing-connections-over.md)
- [HTTP/2 from clients](proxy/http2-from-clients.md)
- [HTTP/2 to applications](proxy/http2-to-applications.md)
- [Several names, and passthrough](proxy/names-and-passthrough.md)
- [One deadline for a request's stay](proxy/one-deadline.md)
- [Open connections after a reload](proxy/open-connections-after-a-reload.md)
- [A server must pass a trial before a connection is reused after a body](proxy/trial-of-unread-bodies.md)
- [Working in turns](proxy/working-in-turns.md)
- [Costly work takes turns, by source](proxy/costly-work-takes-turns-by-source.md)
- [One outcome for HTTP and gRPC](proxy/one-outcome.md)
- [One table of servers](proxy/one-table-of-servers.md)
- [What a restart waits for](proxy/what-a-restart-waits-for.md)
- [No word of a server frees a request that was sent](proxy/no-word-frees-a-sent-request.md)
- [When servers read a request in different ways](proxy/one-reading.md)
- [Beginning requests together](proxy/beginning-requests-together.md)
- [The first byte stays, and a fourth pass over a request](proxy/the-first-byte-stays.md)

## Hiding addresses

- [Changing a compressed stream that has already begun](hiding/changing-a-compressed-stream.md)
- [A worker remembers how far a file was clean](hiding/far-ranges-remember-what-was-clean.md)
- [Hiding withholds what it cannot search, and its list of formats is frozen](hiding/hiding-withholds-what-it-cannot-search.md)
- [Hiding addresses without answering guesses](hiding/hiding-without-an-oracle.md)
- [Finding strings in binary bodies](hiding/strings-in-binary-bodies.md)
- [What hiding and filtering cannot do](hiding/what-hiding-and-filtering-cannot-do.md) (partly superseded)

## TLS and certificates

- [Revocation, several certificates, and the name in a health check](tls/certificates-and-health.md)
- [The usual TLS handshake, without OpenSSL's session](tls/quick-handshakes.md)
- [Keeping only keys after a TLS handshake](tls/tls-records.md)

## Connections across sites

- [Closed flows in a crowded table](flows/closed-flows.md) (partly superseded)
- [Ending connections without leaving a client hanging](flows/ending-connections.md)
- [How a site recognises a connection that it has never seen](flows/flow-directory.md)
- [Flows of either family](flows/ipv6-flows.md)
- [Nudging without asking first](flows/nudging-unasked.md) (partly superseded)
- [Two claims to the same ports](flows/rival-claims.md)
- [One deadline on progress](flows/stall-deadline.md)
- [Connections that backoff kills](flows/stalled-connections.md)
- [Survival before the reset](flows/survival-before-the-reset.md)
- [TCP in user space, until something goes wrong](flows/tcp-in-user-space.md)
- [When a site dies](flows/when-a-site-dies.md)
- [Throttling junk on a connection's ports](flows/throttles.md)
- [Tell a new flow at once to one keeper, and to the rest in batches](flows/a-keeper-for-new-flows.md)
- [Sharing datagrams](flows/sharing-datagrams.md)

## The packet filter

- [Getting answers out when the way in is flooded](filter/answers-under-a-flood.md)
- [Budgets that held only at 1:1000](filter/budgets.md)
- [The filter](filter/filter.md)
- [IPv6 in the filter](filter/ipv6-in-the-filter.md)
- [`init` gives each gateway a lasting slot in the cookie](filter/stable-cookie-slots.md)

## Sites and BGP

- [Announcements that lapse](site/announcements-that-lapse.md)
- [Rules that cannot cut a service off](site/flowspec.md)
- [IPv6 in BGP and steering](site/ipv6-routes.md)
- [Keeping a site's packets for the mesh on its backhaul](site/keeping-to-the-backhaul.md)
- [Several machines at one site](site/several-machines.md)
- [A site forwards on a thread for each receive queue](site/site-threads.md)
- [Replies go to whoever brought the request](site/the-way-back.md)
- [What a site cannot know](site/what-a-site-cannot-know.md)
- [What a request costs a site of a large mesh](site/what-a-request-costs.md)

## Steering

- [Steering when clients fill links too](steering/clients-own-load.md)
- [The planner's limits are constraints](steering/limits-that-are-not-prices.md)
- [What each of the planner's constants is worth](steering/steering-constants.md)
- [Distant damping, and an attacker who aims](steering/steering-distant-damping.md)
- [Floods from one region, real graphs and silent sites](steering/steering-regional.md)
- [Looking for what the care over distant damping seemed to cost](steering/steering-regressions.md)
- [The planner: guessed worlds, annealed together](steering/steering-search.md)
- [What to ask of a neighbour](steering/steering-upstream-filters.md)

## Rules and their rollout

- [Reading block lists as they are published](rules/reading-block-lists.md)
- [Request rules](rules/request-rules.md)
- [The lease and the acknowledgement](rules/rule-lease.md)
- [The independent check's reports on lossy links](rules/rule-reports-on-lossy-links.md)
- [Getting rule changes through the store](rules/rule-throughput.md)
- [Whose word clears a restarted store](rules/whose-word-clears-a-store.md)

## The controllers' store

- [A digest of the store](store/a-digest-of-the-store.md)
- [etcd talks through the mesh, and never trusts its own disk](store/etcd-behind-the-mesh.md)
- [Not trusting etcd's reads, or its defragmenting](store/not-trusting-etcds-reads.md)
- [The store resumes in a new epoch, from one disk](store/store-epochs.md)
- [A rule version is its number and its term](store/versions-and-terms.md)
- [The gateways witness the store, so that a majority can resume it](store/witnesses-of-the-store.md)

## The transport between nodes

- [Batching by the round trip and by load](mesh/batching-by-round-trip.md)
- [Many senders and receivers under one session](mesh/lanes.md)
- [One cipher class for the mesh and for TLS records](mesh/one-aead.md)
- [Everything between nodes is sealed UDP on one port](mesh/one-udp-transport.md)
- [Fewer shards and longer turns in a large mesh](mesh/turns-in-a-large-mesh.md)
- [Revocations at a node whose files lack them](mesh/revocations-only-grow.md)
- [Overlapping the cache misses of a lane with many peers](mesh/cold-channels.md)

## Commands, status and alerts

- [Seeing an attack for what it is](operation/attack-reports.md)
- [What an operator's second day showed](operation/operating-it.md)
- [One id for a request, and where its story is kept](operation/request-ids.md)

## The lab and the tests

- [What Seawall assumes of the software beneath it](lab/assumptions.md)
- [Bounds on open bugs](lab/bounds-on-open-bugs.md)
- [IPv6 in the lab](lab/ipv6-in-the-lab.md)
- [Judging clients of HTTP/2](lab/judging-http2.md)
- [Judging a full-size run in parts](lab/judging-in-parts.md)
- [Judging a run from outside](lab/judging.md)
- [Making the model agree with real packets](lab/model-against-tcp.md)
- [Running the fault tests on the kernel's TCP](lab/testing-the-kernels-tcp.md)
- [The lab's clients at full size](lab/the-labs-clients.md)
- [The lab's wire](lab/the-labs-wire.md)
- [What the judges allow and the promises do not](lab/what-the-judges-allow.md)
- [What the lab models, and how closely](lab/what-the-lab-models.md)

## The project as a whole

- [Where the manual contradicted itself](project/contradictions-in-the-manual.md)
- [A request's path in shards](project/merging-requests.md)
- [Merging steering](project/merging-steering.md)
- [Merging the two lines](project/merging-the-two-lines.md)
- [Merging transports, TLS and the shard's server](project/merging-transports.md)
- [Reading it as a newcomer](project/newcomers-reading.md)
- [Work that was set aside](project/unreleased-work.md) (superseded)
