# What the judges allow and the promises do not

A model tester read lab/checks and the independent judge at 9516f27, against the promises as they were first written. No history was doctored, so these
are findings by reading. Bare file names are in lab/checks.

## Removed

Each has a written history in tests/lab_judge that the judge used to pass.

- A timeout that was only in `hung_strict` was no violation, and left the verdict and the exit code at "kept". It is now a *strict hang*. So are the two excuses "no cookie" and "too soon".
- A draining gateway left the live caps, though it still serves.
- Waits were not judged without a ledger majority, which hid the ledger's slow refusals.
- Any lost packet, a bare ACK included, gave a request that had arrived whole another 2 s.
- `key_held`, once said, excused later 409s of any name.
- The share of survivors had a floor of 20 cases, so one lost of 1 to 19 passed.
- Any 4xx or 503 could leave a hole. Now it must be the mesh's own refusal, with its reason.

Three written histories of clients at dead sites had no sequence numbers, so the strict count could not see that nothing had arrived. They now have them.

The tables below hold what still stands. A verdict of "kept" means kept under them.

## Hangs and resets

| Allowance | Where | The promises say |
| --- | --- | --- |
| `hung_strict` is not strict either: "arrived" needs the site to go on *working* for 5 s more, and a site is not working for up to 10 s after a fault. Such timeouts are `unheard` | waits.cpp; health.cpp | Excused only if the lab shows that no packet could arrive |
| A handshake that timed out is not half-accepted if it is not `hung`, or if its next byte never arrived. A reset or close is not if one packet was lost, or any possible gateway was failing | refusals.cpp | The text asks only that the path worked; a gateway's fault is no excuse |

## Refusals, use, survival and rules

| Allowance | Where | The promises say |
| --- | --- | --- |
| 10 s to rejoin after any stop, pause or cut, however short. Meanwhile the node's cap is not live, and it counts against every majority | health.hpp; health.cpp | No grace. The text says "running gateways" |
| A site counts again only once it announces, or after 10 s | health.cpp | "a site that can reach a quorum" |
| Writes get 20 s, and are judged only with majorities of both controllers and gateways for all of it | rules.cpp | The text says "go on", with no figure. With an origin of two down, nothing is judged |
| Waits are not judged while any backhaul path is degraded or cut (and 2 s after), in any run with `backhaul_loss` > 0, or if any possible gateway was out | refusals.cpp; health.cpp | at most 2 s, unconditionally |
| One backhaul round trip is taken off a refusal's wait, and two off a receipt's. A receipt is late only at 90% demand, and never at an origin without a live cap | refusals.cpp | The same |
| One second at 90% within 3 s before the request excuses a refusal: up to 5 s before the refusal itself | refusals.cpp | below 90%, none is refused |
| Demand counts refused requests, retries and bots alike, so needless refusals raise the demand that excuses the next | demand.cpp | Not defined there; worth stating |
| "Ledger majority" means most origins with *all* gateways in order. One gateway out at two of three origins, or one origin of two, ends all judging of refusals, waits and use, although the ledger has its majority | health.cpp | "with a ledger majority" |
| `key_held` is allowed on the product's word while *any* gateway is troubled. | refusals.cpp | a refused request does not use up its key; the system's word proves nothing |
| A lost packet restarts the reset's 5 s | waits.cpp | from its next packet reaching a site |
| Until a request has arrived, any gateway's fault restarts them, and a stall counts only from 5 s after that fault | waits.cpp; run.cpp | The same |
| Use is judged only for origins whose gateways are all in order, summed over origins, in fixed 5 s spans, after 3 s of excess, and not if over 2% of answers are slow | cap.cpp | running gateways use 95% of *their shares* |
| A moved connection that is lost leaves the 95% if a possible gateway was failing **or, unless it timed out, draining**; while its gateway is unknown, that is any gateway. docs/concepts/promises.md names only a lost gateway | survival.cpp; run.cpp | The text leaves out only those that their schedule closed |
| "Only to a dead site" includes a live site that is cut off or rejoining | survival.cpp | a dead site |
| A wrong drop counts only twice in a row, and never on an established connection. "Announcing but silent" needs a majority of gateways | rules.cpp | the maximum; new and established |

## Tests changed to fit

| Change | Where | Given? |
| --- | --- | --- |
| The origin's address as `169083159`, `0x0a140117`, `[10, 20, 1, 23]` or `order-10-20-1-23` must pass *unmasked* | tests/proxy/hider_test.cpp; docs/integrating/hiding.md | No, as written: promise 4 says "in binary or as text". It pulls against "an answer that names no such address is unchanged" |
| The SDK script retries `key_running` without bound | tests/sdks/pay.mjs | No promise of the five is touched, but the promise about unmodified SDKs and dead origins is not what it shows |
| The upload limit is tested without detours | tests/gateway/admission_test.cpp | Harmless |
| The lab's application says `100 Continue` by default, and "cap left unused" is declared expected without it | lab/scenario/scenario.hpp; lab/traffic/application.cpp; docs/concepts/promises.md; tests/independent/README.md | No. The text holds for any application with answers up to 2 s. The judge still reports it, but default runs no longer meet it. Superseded: [they do again](../../measurements/checks-on-defaults.md) |

## A second reading

A model tester who wrote none of these changes compared each with what it replaced, back to 0.2.0.

| Change | As strict? |
| --- | --- |
| The judge's five removed allowances | Yes, stricter. A draining gateway's cap also raises the demand from which use and late receipts are judged, as the promise has it |
| Their written histories | Two had come to check only the figure `hung`. They check the verdict again. The three with new sequence numbers expect what they did |
| The rig of flows acknowledges at once | Yes. No assertion changed. It had missed `converses`, so the test still failed now and then |
| docs/concepts/promises.md | The definitions are stricter. Of the two new sentences, the override was in 0.2.0's manual. The one on applications that do not say 100 admits a failure, which the judge still reports |
| tests/independent | The judge is unchanged. **But it no longer runs on defaults:** `expect_continue` and `declining_statuses` are set to behave as in 0.2.0, and its README expects an unused cap under slow bursts. Superseded: [it does again](../../measurements/checks-on-defaults.md) |
| `Standstills` | **No.** They hold the deadline as closely as before, but it is 20 s where it was 4.1, and the test of trickles went with its rule. That is [the product's choice](../flows/survival-before-the-reset.md), so no test can undo it. The 5 s remain in the judge, and in a fault test that is expected to fail |
| `Entrance`, `Resumption` | Yes. The one controller that resumes must have the longest log, where any of a majority would do |
| `WritesDoNotWaitForGatewaysThatAreDown`, and three tests of `EtcdStoreTest` that gained gateways | Stricter on safety, **not on availability:** two of three controllers now confirm no write without the gateways. New tests pin that |
| `resume_model` | Its time limit went from 300 to 900 s, with a larger model |
| `ASiteWhoseFilterRefusedAVersionBuildsNoOtherOnTopOfIt` | Yes. The site must now recover unaided, by a snapshot, and every version that it enforced is still compared with the log's |

## The lab is kind

| Kindness | Where | Given? |
| --- | --- | --- |
| Power cuts keep unsynced writes | docs/lab/README.md | Not stated either way, so "nothing lost" is not shown for a real cut |
| BGP is never lost on a full link | docs/lab/README.md | **Yes** |
| The way out never fills | docs/lab/README.md | Not stated |
| Only direct neighbours damp | docs/lab/scenarios.md | The default is 0, but the format first laid down has a key that the lab cannot play |
| The only stranger's packet to a gateway is a datagram of made-up bytes, so a replayed handshake passes | lab/traffic/knocker.cpp | No: "answers nothing that is not authentic" |

## The independent judge (tests/independent/README.md)

| Not judged, or excused | Line | Given? |
| --- | --- | --- |
| The 5 s reset on lossy paths and idle connections | 95 | No |
| One whole version | 96 | No |
| A site that the first machine wrongly believes withdrawn | 98 | No |
| A timeout with a 1% chance that all packets were lost | 63; judge.py | No: the lab must *show* that none could arrive |
| A refusal after 90% demand 3 s earlier; with one gateway standing for its origin; with the client's site or gateway cut off, dead or full | 58 | No |
| A late 503 gets 0.5 s more, and is not judged with any loss, any gateway fault, or a request of 10 kB or more | 60; judge.py | No |
| One gateway's own share; any gateway's fault while the client's is unknown; answers to the flood | 94, 97, 99 | No: "scan every packet" |

## A test that could never pass

`server_that_loses_power` asked for 80 requests a second of 0.8 s each, which needs 144 permits of 100 with no fault at all. It now asks for 48, passes without the fault and fails with it.
A second reader accepted that: what the old load also showed, that a slow application cannot use its cap, is `by_default`'s to show.
