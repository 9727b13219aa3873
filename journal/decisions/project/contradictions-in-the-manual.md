# Where the manual contradicted itself

A model tester listed fifteen places in 0.2.0.

| Subject | Now |
| --- | --- |
| The cap through freezes and restarts | It holds, but for two cases that its page and the README name |
| Excess connections get a reset, or some a 503 | Open: `test_excess_newcomers_are_refused_at_the_handshake` |
| Refusals within 2 s, or the ledger's 3 to 7 s | Open: `test_a_keyed_request_is_refused_within_two_seconds_without_a_majority`. With two of three voters frozen, 19 of 20 took 3.0 to 3.1 s |
| No refusals under 90% | A refused detour gets a second try. The rest is open, in `test_refusals.py` |
| A reset within 5 s, or 20 s | [Both cannot hold](../flows/survival-before-the-reset.md); the 5 s are expected to fail |
| A 503 "always" means not run | Only the gateway's own. Reworded |
| Public addresses of gateways | Hidden where an application shares the host. One on another host that learns them still needs `hidden_addresses` |
| Versions never fall, except under override | An operator's waiver, which the promise now names |
| Power loss loses nothing | Made true: an unwitnessed write counts only if it would survive an old disk |
| Any gateway catches up | A lone one cannot, and refuses keys. Reworded |
| Voters change in any order | Open: `test_removing_a_gateway_with_reloads_first_refuses_nothing` |
| Which answers are withheld | The page on keys now lists heavy sources too. Large answers are open: `test_a_large_answer_is_replayed` |
| Slow uploads | The rule for trickles is gone, so only the gateway's limit is left |
| A drain against the unit's 720 s | A draining gateway extends the unit's time |
| `key_mismatch` and trailers | They count. Both pages say so |
