# What the ledger cannot know

Each of these has a test that is expected to fail. Each pair of cases looks the same from a gateway and needs opposite treatment, so the safe one is chosen.
tests/faults/test_look_alikes.py plays the other history for those of test_repeats.py that concern a key or a refusal.

| Open | The case that looks the same | Test |
| --- | --- | --- |
| Two merchants send one key and one body under two tokens, and the second gets 409 | One merchant retries with a refreshed token. Running it charges twice. `account_header` says which header tells them apart | `two_merchants` |
| A request runs behind a refusal that its client never read | One that is sent after reading the refusal. TCP acknowledges both alike. [Closing after every refusal](../../bugs/proxy/request-behind-an-unread-refusal.md) ends it, and most connections too | `never_read` |
| A key that was claimed and not sent stays lost after a power cut | One that was sent just before the cut. A durable mark of "sent" would double each request's wait, and the same gap would follow that mark. [Claiming later](../../bugs/ledger/unsent-keys-after-a-power-cut.md) only narrows it | `after_a_power_cut` |
| Two voters stop together, one reboots, and their range waits for the other | [One that is back on an old disk](../../bugs/ledger/two-voters-stop-together.md) | `majority_of_origins` |
| A client that follows a redirect to the same URL, with no new cookie, gets the redirect again | A retry after a lost redirect, from a handler that had charged | `to_the_same_url` |
| A client that starts again under a new token gets 409 for its redirect | A stranger with that key and body, where the redirect came after a charge. Running it charges twice, and its `Location` may be the other's receipt | `token_behind_a_redirect` |
| A mesh with no disk left runs old keys again | A first installation, which must take keys. Profiles, disks and the request are equal in both, and `init` cannot know whether its profiles were ever started | `sites_are_new_too` |
| A copy of an export from just before a loss frees a charged key, if nothing has succeeded since | [A true export, after a request that never arrived](../../bugs/ledger/copied-export-frees-charged-key.md) | `just_before_the_loss` |

A second reader looked for a sign that tells the pairs apart, and found none that is safe:

| Test | Checked |
| --- | --- |
| `before_a_429`, `met_a_503` | The answer's delay, whether the body was read, and `Retry-After`. A limiter may be slow and read the body, and a proxy's page may be quick. Storing 429 would stop the second run, of a request that no client saw acknowledged, and fail every payment that meets a limiter |
| `two_merchants` | A token's issuer and subject. Most tokens are opaque, and a gateway cannot verify the others. The client's address changes with a retry too |
| `only_by_its_address` | Withholding the answer from another address, where no known credential is sent. That is possible, and runs nothing twice, but the twin then gets 409 for good after a NAT or a phone changes address. Clients behind one address would still share answers, so it is no cure |
| `sites_are_new_too` | A mark in the profile, written at the first start. The test keeps `/etc`, but a machine that loses its disk loses that too, and gets a fresh copy. Refusing keys for a retention after every first start would be safe, and leave each new mesh without payments for an hour unless forced, which an operator would do in both cases |

The verdicts on a 429 or 503 and on the address are superseded: [the application now says what it did](saying-not-run.md), and [the address is compared](telling-clients-apart.md).

An answer over 1 MiB gets 409 on a repeat (`large_answer`). That is a stated limit, and nothing runs twice. Every voter stores every answer, so some limit must
stay, and [a higher one](../../bugs/ledger/large-answer-is-not-replayed.md) lets one client hold up others' payments.

`init` passes a new service on a port that another has just left. It works offline, and only the ledger knows whether those keys have expired or were given up. The gateways' refusal changes nothing and names the cause (`reused_port_that_the_gateways`).

A voter that was down keeps its keys past the retention, so a key that is used again then may get the old answer. Keys age by running time because a wall clock that jumps would forget them early, and that charges twice.
