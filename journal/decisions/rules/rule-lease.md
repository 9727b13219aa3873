# The lease and the acknowledgement

## The problem

A site that is cut off cannot know what it is missing, and yet must stop announcing within 2 s of an acknowledgement.
Withdrawing whenever the controllers are silent would make them an off switch for the whole mesh. The starting design
let a majority of gateways vouch instead. It left open when a site may enforce a version, what "caught up" means after a
restart, and where a release is recorded. `models/lease.pml` was written before the code to settle those.

## What the model settled

Each of these is a `FLAW_` variant of the model, in which spin finds a violation.

| Tempting choice | What goes wrong |
| --- | --- |
| After a restart, catch up to the newest *released* version | Sites enforce a version on arrival, before its release, to save a round trip. The old run may be ahead of the release, so the site goes back. It must reach the stored head |
| Catch up from a majority of gateways | The same, which is why a restarted site waits for the controllers |
| Match an answer to its question by timestamp alone | A late answer to the previous run sets too low a floor. Questions carry the run's random number |
| Keep the release in the leader's memory | A gateway hears of it, is counted, restarts, and learns an older release from the next leader. The release is stored before anyone hears of it |
| Let the leader answer from memory | It may have been deposed. It reads the store after the question has arrived |
| Let a restarted gateway vouch at once | It has forgotten a release for which it was counted |
| Count the lease from the answer | The answer may have been on its way for any time |
| Acknowledge on one gateway's word, or by the new roster alone | A site hears a majority that knows nothing |

None of these contradicts the starting design, but its wording allowed the first, third and fourth. They were foreseen while
writing the model and then confirmed by it; spin found nothing that surprised us.

The model has no clock. It checks that a lease which counts from instant t covers all that was acknowledged by t, and the
2 s follow from the lease being shorter. The first version had four gateways, three versions and each gateway's answer kept
apart, and had not finished after 200 s. Three gateways, two versions and only the highest answer give 2.2 million states.

## One hole outside the model

The model takes the store for granted. If a majority of its disks is lost or rolled back, a new leader would reuse version
numbers. Sites would ignore those versions as old, and report numbers that make them look enforced, so writes would be
acknowledged that no site has. Two remedies were considered. Carrying on automatically from a higher number would replace
every site's rules with an old or empty set, perhaps during an attack. So the log skips ahead and then waits for an operator,
while gateways keep the leases going.

## Waiting for slow sites

Safety does not depend on whom a release waits for, only availability does. That freed the rules for giving up on a node to be
plain timeouts. The simulation found one mistake in them: a stuck site was left behind after 10 s, and waited for again at
the next tick, because it still had the *released* version until the new release was stored. Acknowledgements then came in
bursts every 10 s (41 versions in 6 s, against 100 or more). It is now compared with the staged version.

Reading the filter's code found another: a refused commit drops what was staged, and the site would have built the next
version on top of the gap. It now takes nothing but a snapshot after that.

## Gateways hold the log encoded

A hash table of a million rules takes over 100 MB, and every gateway would pay to decode and apply each change. They never
need to look a rule up. So they keep the pages as they came, a few bytes a rule, and merge the sorted pages into a new snapshot
on a thread when the changes outweigh the old one. The leader makes its stored snapshots with the same code. The hash table was not
built for gateways; the figure is that of the leader's own table, by its slot size.

## Lists stop at the controller

Two feeds often name the same address. If sites knew lists, the filter's tables would need several rules for one key. The
leader instead keeps every list's record and sends only the strongest, so the filter has one rule for a key, and expiry needs no clock at
a site. The price is two encodings of each version at the leader.

The one exception is `protected`. A gateway's bot defences could not see it, so they could slow a partner down, and ban it at that
gateway, although no rule against it was ever accepted. Taking every `allow` in the log for a partner was rejected: gateways would have
to decode the stream, and one broad `allow` would switch the defences off. The list now travels whole, whenever the digest in a
gateway's question differs from the leader's. That needs no order between leaders, and repairs itself after any loss.

## What one site's word may do

The capacity was the smallest that any site reported, so one stolen site certificate could refuse every new rule. Taking the median,
or ignoring the smallest, would let a large write darken honest sites that have not yet restarted with a higher setting. So the log
stores the capacity that sites are known to have, and reports can only raise it. A liar can still keep a raise from counting, until
it is removed from the mesh.

Looking for more of that kind found a worse one. The 10 s of patience began again with each new run that a site claimed, and with
each single version that it took, so one site could hold all writers for ever. A release now also gives up on a node that has lacked
the same version for 30 s.
