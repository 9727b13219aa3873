# The journal

The journal records why Seawall is built as it is: each problem, the options with their numbers, and what failed. An entry describes the code as it was when the entry was written.
[The manual](../docs/README.md) describes it as it is now.

## Read these first

- [The ledger: votes without ballots, and disks that may be old](decisions/ledger/ledger-claims.md) (partly superseded)
- [Proof that a request was read](decisions/admission/proof-that-a-request-was-read.md)
- [Inheriting a silent gateway's share](decisions/admission/inheriting-a-share.md)
- [Sharing scarce room by traits](decisions/admission/sharing-by-traits.md)
- [How a site recognises a connection that it has never seen](decisions/flows/flow-directory.md)
- [TCP in user space, until something goes wrong](decisions/flows/tcp-in-user-space.md)
- [Shards, and a supervisor that no request waits for](decisions/proxy/gateway-shards.md)
- [The lease and the acknowledgement](decisions/rules/rule-lease.md)
- [The planner: guessed worlds, annealed together](decisions/steering/steering-search.md)
- [Judging a run from outside](decisions/lab/judging.md)

[The index of decisions](decisions/README.md) lists the rest by area. Designs that lost are kept in [experiments](../experiments).

## Measurements

- [The baseline](measurements/baseline.md)
- [The checks run on the defaults](measurements/checks-on-defaults.md)
- [What the fixes cost](measurements/cost-of-the-fixes.md)
- [Figures from before the release of 0.4.0](measurements/earlier-figures.md)
- [Figures of single parts](measurements/figures-by-part.md)
- [The first release, by its own lab](measurements/first-release-figures.md)
- [The full-size run](measurements/full-size.md)
- [Request floods written blind](measurements/further-floods.md)
- [An independent check of the promises](measurements/independent-check.md)
- [What the lab, HTTP/2 and an upgrade cost](measurements/lab-and-http2-costs.md)
- [Playing real customers](measurements/playing-real-customers.md)
- [Power cuts that drop unsynced writes](measurements/power-cuts.md)
- [Release 0.4.0, measured](measurements/release-0.4.0.md)
- [The check of 0.4.0 before its release](measurements/release-check.md)
- [A light soak on the present ledger](measurements/soak-on-the-present-ledger.md)
- [Where the first release stood](measurements/starting-figures.md)
- [What the fixes since 0.4.0 cost](measurements/cost-since-0.4.0.md)
- [What the fixes since 0.5.0 cost](measurements/cost-since-0.5.0.md)
- [Where the time goes](measurements/where-the-time-goes.md)
- [Why requests are late](measurements/late-requests.md)
- [Ten million random ids through the hiding](measurements/random-ids.md)

## Bugs

Each entry gives a bug's symptom, cause, fix and test, and each area's index names the causes that recur. [Some open bugs](open-bugs.md) have no test.

- [The retry ledger](bugs/ledger/README.md)
- [The cap and fair admission](bugs/admission/README.md)
- [The gateway's proxy](bugs/proxy/README.md)
- [Hiding addresses](bugs/hiding/README.md)
- [TLS and certificates](bugs/tls/README.md)
- [Connections across sites](bugs/flows/README.md)
- [The packet filter](bugs/filter/README.md)
- [Sites and BGP](bugs/site/README.md)
- [Steering](bugs/steering/README.md)
- [Rules and their rollout](bugs/rules/README.md)
- [The controllers' store](bugs/store/README.md)
- [Commands, status and alerts](bugs/operation/README.md)
- [The lab and the tests](bugs/lab/README.md)

## Older names

| In older entries | In the code now |
| --- | --- |
| limbo | `UnconfirmedRequests` |
| stake, notary | `Reservation`, `Registry` |
| baton | `TrafficPass` |
| undertaker | `FlowResetter` |
| understudy | `Standby` |
