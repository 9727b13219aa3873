# Without a majority, a keyed request was refused only after 3 s

**Found by** comparing the ledger's wait with the promise of a refusal within 2 s.

**Cause.** A claim always waited for as long as it takes to replace a voter.

**Fix.** With most seats out of reach no replacement would help, so it gives up after 1.5 s. They must have been so for four ticks, or a pause of the gateway itself would look the same.

**Cost.** A partition of 1.5 to 3 s, which a claim used to ride out, now ends in 503 or `key_held`. Voters that are slow, or are being replaced, still take up to 7 and 3 s.

**Test.** `test_a_keyed_request_is_refused_within_two_seconds_without_a_majority`.
