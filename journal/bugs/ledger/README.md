# The retry ledger: bugs

Most of these came from taking silence for proof: an empty or old disk, a changed setting or an incomplete export seemed to show that a payment had never run. Redirects that share one key caused many of the rest.

- [An old export freed a charged key where payments are answered with 303](303-dates-no-export.md)
- [Two merchants' equal keys clashed because of a service at another address](accounts-clash-in-a-neighbours-scope.md)
- [Going down to one seat lost stored answers](answers-lost-on-shrinking.md)
- [Answers that came after a change of voters were lost](answers-lost-on-voter-change.md)
- [The controller waived the promise by itself](automatic-waiver.md)
- [Deleting an awaited site ended the wait](awaited-site-is-given-up.md)
- [One unreadable sector kept a voter out, and stopped a lone gateway's payments](bad-sector-stops-a-voter.md)
- [Repeats of large answers aborted the gateways](big-replays-crash-voters.md)
- [Blank keepers vouched for a snapshot](blank-keepers-vouch-for-a-snapshot.md)
- [A retry ran again without the names of its first certificate](certificates-keys-cannot-be-found.md)
- [A client that had paid was told to use a new key, after DNS moved its host](chain-across-two-defaults.md)
- [A chain of redirects advised a new key after it had paid](chain-advises-a-new-key.md)
- [A chain of redirects that crossed a change of account could not be followed](chain-crosses-a-change-of-account.md)
- [A chain of redirects that led back ran twice once its first answer had expired](chain-runs-twice-as-it-expires.md)
- [A changed retry of a redirected request ran again](changed-retry-follows-a-redirect.md)
- [Adding or removing `client_ca` forgot every key](client-ca-forgets-keys.md)
- [A controller returned with its old profile](controller-returns-with-its-old-profile.md)
- [A fresh copy of an export from just before a loss freed a charged key](copied-export-frees-charged-key.md)
- [The retry of a redirected payment was told that its response was not kept](copy-of-a-redirect-leads.md)
- [A cut-off gateway refused a request whose key it could not free](cut-off-gateway-refuses-amid-a-claim.md)
- [A cut-off region kept announcing, refused payments and reset the others' clients](cut-off-region-keeps-announcing.md)
- [Keys that an export had cut short or encoded were freed](cut-or-encoded-keys-freed.md)
- [One bad bit made the last copy of the ledger discard itself](damage-after-shrinking.md)
- [One damaged answer stopped a lone gateway](damaged-answer-stops-lone-gateway.md)
- [One bad bit in a node's cached roster reached the whole mesh](damaged-roster-is-believed.md)
- [A running payment was called lost beside a claim that never won](dead-losers-claim-hides-a-running-one.md)
- [A payment that ran before a declining status ran again](declining-statuses.md)
- [A merchant's payment was refused for another merchant's equal key](derived-keys-pass-for-random.md)
- [A renamed certificate's retry runs again if either attempt takes a detour](detour-loses-the-key-pair.md)
- [A detoured request was told that its key was running](detour-meets-its-own-claim.md)
- [A retry ran again after DNS moved its host away from a default service](dns-move-misses-its-keys.md)
- [A gateway without answers refused keys at each change of voters](doubt-at-each-change-of-voters.md)
- [A draining gateway would not vote, even to make a majority](draining-gateway-gives-up-vote.md)
- [Edits of `hosts`, or a reload of many, silenced a gateway](edits-of-hosts-silence-a-gateway.md)
- [A snapshot passed for the true disk after a start on an empty one](empty-disk-erases-the-evidence.md)
- [An expired outcome hid a later payment under the same key](expired-outcome-hides-a-later-payment.md)
- [With the operator's clock ahead, an old export freed a charged payment](export-dated-by-another-clock.md)
- [An export that lacked a path freed its keys](export-lacks-a-path-with-ids.md)
- [An export that lacked an origin freed that origin's payments](export-lacks-an-origin.md)
- [An export that was made while a request ran freed it](export-made-while-running.md)
- [An old export that had only lost keys freed a charged one](export-of-lost-keys-hides-its-age.md)
- [A renamed service's export freed keys of the one that took its name](export-of-renamed-service.md)
- [One service's export freed another's requests](export-stands-for-two-services.md)
- [Damaged stores of 0.1.0 were imported as if they had no keys](failed-imports-forget-keys.md)
- [The follower of a redirect that was not stored was told to use a new key](follower-of-an-unstored-redirect-gets-422.md)
- [The retry of a paid request was told to use a new key](follower-told-to-use-a-new-key.md)
- [A key from a sandbox was refused at the live service](footprint-of-another-service.md)
- [A payment that never ran was told that it had been answered](footprint-passes-for-a-response.md)
- [A certified payment with two key headers ran again at another default](footprint-under-another-key-header.md)
- [A `force-change` that the manual called safe charged twice](force-change-hides-a-second-obstacle.md)
- [`force-keys` gave up keys that gateways could still find](force-keys-gives-up-too-much.md)
- [A `former_` line could go too soon after a move or an upgrade](former-line-goes-too-soon.md)
- [`show` and `resolve` ignored a former scope](former-name-hides-keys.md)
- [`former_name` turned `repeat_lost` off](former-name-stops-repeat-lost.md)
- [A full disk erased the names of lost keys](full-disk-erases-names-of-lost-keys.md)
- [A full disk erased the names of lost keys](full-disk-erases-notes.md)
- [A full ledger disk never recovered](full-disk-never-recovers.md)
- [Gateways lost their last second unnoticed](gateways-lose-their-last-second.md)
- [A retry ran again under other `key_headers`](key-headers-change-unseen.md)
- [A renamed certificate's retry runs again across a change of `account_header`](key-pair-across-a-change-of-account.md)
- [A `ledger.key` that was replaced during the upgrade ran every paid key again](key-replaced-in-the-upgrade.md)
- [Putting a header first in `key_headers` forgot the keys](key-settings-forget-payments.md)
- [The repeat of a request whose answer was over 1 MiB gets 409](large-answer-is-not-replayed.md)
- [A repeat's large 409 or 5xx marked its key done](large-error-marks-repeat-done.md)
- [Shrinking to one voter dropped the only good copies of answers](last-voter-lacks-answers.md)
- [After a voter's short pause, a key's second use got the first one's receipt](late-dated-outcome-outlives-its-key.md)
- [A cut-off gateway's error displaced an operator's answer](late-error-displaces-a-resolution.md)
- [A cut-off gateway's error displaced the answer that an operator had supplied](late-error-displaces-supplied-answer.md)
- [A first attempt's late error hid the retry that was charged](late-error-hides-a-charged-retry.md)
- [Without a majority, a keyed request was refused only after 3 s](late-refusal-without-a-majority.md)
- [A `resolve` that was read late freed a later attempt](late-resolve-frees-a-later-attempt.md)
- [An update that is read very late can replace its key's next use](late-update-replaces-the-next-use.md)
- [A ledger command failed while payments ran](ledger-command-trusts-an-old-report.md)
- [`ledger.key` stayed in a profile whose name got another role](ledger-key-stays-in-profile.md)
- [A rate limiter's 429 to a repeat hid a lost outcome](limited-repeat-hides-a-lost-outcome.md)
- [Two documented limits of keys were smaller than stated](limits-counted-other-things.md)
- [`ledger lost` left out keys while returning gateways copied](list-omits-keys-while-voters-copy.md)
- [A certified payment ran again at a default service without `client_ca`](listed-hosts-footprints-are-not-sought.md)
- [Clients that resolved a `Location` otherwise than libcurl got 422](location-is-resolved-otherwise.md)
- [A lone gateway on a snapshot of its disk ran keys twice](lone-gateway-on-a-snapshot.md)
- [Replacing the only gateway in one edit stops keyed requests](lone-gateway-replaced-in-one-edit.md)
- [Responses between 32 KiB and 1 MiB were thrown away](long-answers-are-rationed.md)
- [A look-alike stood for the last success, and a charged key was freed](look-alike-stands-for-the-last-success.md)
- [One of several voters never took back the answers that it had lost](lost-answers-stay-lost.md)
- [`ledger lost` left out most keys while older ones expired](lost-list-ends-at-a-short-page.md)
- [`ledger lost` left out keys while returning gateways copied](lost-list-is-short-while-voters-copy.md)
- [Resolving later keys keeps an edit's `former_` lines needed](marks-renew-each-other.md)
- [A client that had paid under a certificate was told to use a new key](mismatch-hides-a-footprint.md)
- [An export freed a payment whose end the asked gateway had missed](missed-loss-frees-running-payment.md)
- [A moved gateway repeated lost requests at its new origin](moved-gateway-repeats-at-other-origin.md)
- [A retry ran again after its host name changed both service and address](moved-name-misses-its-keys.md)
- [A change of `account_header` stopped the keyed requests of a new name](new-accounts-stop-a-new-name.md)
- [A wholly new set of nodes ran every key again](new-nodes-forget-keys.md)
- [A key could be freed while its gateway might still send it](not-run-beside-a-frozen-gateway.md)
- [After `not-run`, a retry under a renewed certificate was told that it had run](not-run-leaves-the-footprint.md)
- [A voter that returned after a retention brought finished payments back as lost](old-claims-return.md)
- [A copy of an old export, or a short one without an origin, freed charged keys](old-export-frees-charged-keys.md)
- [Two accounts' requests of 0.1.0 were resolved as one](old-keys-taken-for-twins.md)
- [An old roster passed the check of a replaced store](old-roster-passes-unnoticed.md)
- [One source's long responses erase those of others](one-source-erases-stored-responses.md)
- [One voter's stale error decided a key](one-voters-error-decides.md)
- [A lost payment was repeated at another origin that had taken its origin's name](origin-name-passes-to-another.md)
- [Acknowledged payments ended as lost when a lone gateway's supervisor died](orphaned-shards-lose-outcomes.md)
- [Outcomes waited for the next batch of claims](outcomes-waited-for-a-batch.md)
- [The retry of a charged payment was told that nothing ran](paid-key-is-told-nothing-ran.md)
- [Lost outcomes lost their names when a voter was paused](pause-expires-notes.md)
- [A placeholder for a token took a response to a stranger](placeholder-reads-anothers-response.md)
- [A pooled client stayed at a gateway that had lost the ledger](pooled-client-stays-at-cut-off-gateway.md)
- [A keyed PUT could not follow a 301 or 302](put-cannot-follow-a-302.md)
- [With quoted keys, a true export freed nothing](quoted-keys-date-no-export.md)
- [A key raced from three origins was refused at all three](raced-key-all-refused.md)
- [Racing copies of a payment were told that the ledger was unavailable](racing-copies-told-unavailable.md)
- [With two voters stopped, refusals came late](ranges-without-a-majority-hold-others-up.md)
- [A controller reboots while a site is down](rebooted-controller-beside-an-absent-site.md)
- [Under a `former_` line the recipe freed everything](recipe-fails-under-former-name.md)
- [The recipe freed charged payments that were lost under 0.1.0](recipe-frees-keys-of-old-release.md)
- [The recipe for lost outcomes freed charged payments whose keys it misread](recipe-misreads-exports.md)
- [One merchant's row resolved another's key](recipe-takes-other-merchants-key.md)
- [A client that paid behind a redirect between moved hosts got 422](redirect-between-moved-hosts.md)
- [A payment behind a redirect ran again before its retention had passed](redirect-expires-before-its-follower.md)
- [A client that paid behind a redirect from before a move got 422](redirect-outlives-its-use.md)
- [A payment could not follow a redirect that only removed dot segments](redirect-to-the-clean-path.md)
- [Redirects that lead back to an earlier URL](redirects-that-lead-back.md)
- [A refusal used up its key, and a new key got a conflict](refusal-outruns-its-release.md)
- [`init` missed a rename when another service took the name](rename-passes-init.md)
- [A retry under a wholly renamed certificate ran twice](renamed-certificate-runs-twice.md)
- [A client that paid behind a redirect under a new name is told to use a new key](renamed-follower-gets-a-mismatch.md)
- [Renaming a retired origin gave it its vote back](renamed-origin-regains-its-vote.md)
- [A repeat made an answered key look lost](repeat-loses-an-answered-key.md)
- [`repeat_lost` sent one application's lost payments to another](repeat-lost-crosses-services.md)
- [`repeat_lost` ran another request under a lost key](repeat-lost-runs-other-requests.md)
- [An application's "in progress" became a payment's answer](repeat-lost-stores-in-progress.md)
- [A lost request was repeated more than eight times](repeats-that-get-409-are-not-counted.md)
- [A payment ran twice after a cut-off gateway was started again on another host](replaced-host-sends-a-freed-request.md)
- [A payment ran twice after its gateway was started on another host](replaced-host-still-sends.md)
- [Paid keys run again when a recovered store has an old roster](replaced-store-seats-stale-voters.md)
- [An answer with 200 fields could not be replayed](replay-of-200-fields.md)
- [A replay with trailers was framed twice](replay-with-trailers-framed-twice.md)
- [Replays escaped the worker's limit on memory](replays-escape-memory-limit.md)
- [`resolve` confirmed an answer that only one voter had](resolution-on-one-voter.md)
- [An answer that was supplied amid the reloads of a rename was never replayed](resolve-amid-a-rename.md)
- [`resolve done` freed a key on full disks](resolve-frees-a-key-on-full-disks.md)
- [Two things that `resolve KEY not-run` did not know](resolve-knows-too-little.md)
- [`resolve` changed bytes that are not UTF-8](resolve-mangles-bytes.md)
- [`resolve` replaced a stored success at a voter that had yet to copy it](resolve-replaces-an-uncopied-success.md)
- [`resolve done` exited 0 and changed nothing](resolve-says-yes-and-does-nothing.md)
- [A resolved key ran again after a voter's absence](resolve-trusts-a-keys-age.md)
- [A certified payment runs again at another default soon after it was resolved](resolved-key-outlives-its-footprint.md)
- [A payment behind a redirect runs again soon after it was resolved](resolved-step-outlives-its-redirects.md)
- [A client that had paid behind a redirect, and started again, was told to use a new key](restart-behind-a-redirect-gets-422.md)
- [With one controller down, restarting a second ended the store](restart-removes-own-vote.md)
- [`ledger retire` said that a running ledger had not begun](retire-says-not-begun.md)
- [A gateway brought back the roster of a lost store](roster-without-term.md)
- [A key expired while its request was still running](running-key-expires.md)
- [A key that was running at one service was refused at another](running-key-stops-another-service.md)
- [A running payment was called lost](running-payment-called-lost.md)
- [A moved host's keys were dropped while they were running or recent](scope-expires-before-its-keys.md)
- [A gateway that was cut off chose its scopes from an old record](scopes-from-a-stale-record.md)
- [The manual's script freed an equal key of another service](script-ignores-the-service.md)
- [A second new name was not claimed in its old scope](second-name-is-only-looked-up.md)
- [A second rename within the retention passed `init`](second-rename-passes-init.md)
- [A controller with a shorter retention let payments run twice](shorter-retention-at-one-node.md)
- [`ledger show` called a paid key unused](show-calls-a-paid-key-unused.md)
- [`ledger show` called a paid key unused](show-calls-a-typed-key-unused.md)
- [`ledger show` called a payment answered that never ran](show-reports-a-neighbours-key.md)
- [A site that is newer than the controller's snapshot was not awaited](site-newer-than-the-snapshot.md)
- [A very slow voter was worse than a dead one](slow-voter-returns-to-its-seat.md)
- [Keys that a spreadsheet had rewritten were freed](spreadsheet-rewrites-keys.md)
- [A returning voter told the retry of a paid request to use a new key](stale-error-advises-a-new-key.md)
- [A gateway that was cut off replayed an error that had been set aside](stale-error-replayed.md)
- [An old list freed a later attempt](stale-lost-list-frees-later-attempt.md)
- [A gateway that was stopped during a short cut left with the only copy of its responses](stop-in-a-cut-takes-the-only-copy.md)
- [A clean stop threw away answers that no voter had](stop-throws-answers-away.md)
- [An application's death in mid-upload freed the key](streamed-batch-runs-twice.md)
- [A payment ran again at another default once its service gave up certificates](successor-hides-footprints.md)
- [An answer from `resolve` was replayed to another long request](supplied-answer-goes-to-another-body.md)
- [A payment with a trailer got 422 when retried over the other HTTP version](trailer-case-mismatch.md)
- [A new mesh refused all keys because a gateway's disk had served a trial](trial-disk-stops-a-new-mesh.md)
- [A range whose two voters stopped together waited for both](two-voters-stop-together.md)
- [A payment ran twice while a second default service was being added](unrecorded-default-takes-keys.md)
- [Keys that were claimed and never sent stay lost after a power cut](unsent-keys-after-a-power-cut.md)
- [A second restart forgot the unsent keys](unsent-keys-lost-by-second-restart.md)
- [The upgrade from 0.3.0 lost the stored responses of clients that send `grpc-trace-bin`](upgrade-changes-the-digest-of-tracing-headers.md)
- [An upgrade doubts a store that never stopped](upgrade-doubts-a-running-store.md)
- [An upgrade stops keyed requests for a refounding that is long past](upgrade-doubts-an-old-refounding.md)
- [An account header that the gateway removes was accepted](upgrade-drops-account-header.md)
- [Two services' equal keys clashed for a retention after an upgrade](upgrade-makes-services-clash.md)
- [A gateway with another mesh's disk stopped the ledger](used-disk-stops-the-ledger.md)
- [A key ran twice because its UUID stood beside a hex letter](uuid-beside-a-hex-letter.md)
- [A gateway that woke after a retention sent payments again, or replaced newer receipts](waking-gateway-outlives-its-claims.md)
