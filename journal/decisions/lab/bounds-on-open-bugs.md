# Bounds on open bugs

**Problem.** A test marked `open_bug` was excused for any failed assertion, and 12 C++ tests skipped whatever their value. A 409 could have become a second charge unseen.

| Option | Verdict |
| --- | --- |
| A pattern for the failure's message, in the mark | It cannot bound a number, and the test still ends at its first failure |
| A second test that pins today's behaviour | Twice the meshes, and the fix would break it |
| `with excused_if(bound): assert ...` | **Chosen.** The assertion stays as the promise has it, and those after it run too |

C++ has `OpenBug::expect_at_most(what, value, target, bound)`. Where a test of admission already had a wider assertion beside its target, that became the bound.

## The numbers

These are of 0.3.0. Each fault test ran once or twice, and shared two cores with one or two others on a busy machine. The other fault tests are bounded by the one answer that they may get.

| Test | Target | Measured | Bound |
| --- | --- | --- | --- |
| `slow_server_that_says_100`, least use | 95% | 96.0 to 96.4% | 85%, and 95% in the median span |
| `slow_silent_server`, `cap_by_default` | 95% | 60.2% | 55% |
| `draining_origin_uses` | 95% | 99.7%, 100% | 80% |
| `one_long_poll`, permits kept | 1 | 4 | 4 |
| `leave_all_of_the_cap`, served of 80 | 80 | 31 | 20 |
| `full_of_pools_has_further`, served | | 64%, 65%; the rest reset | 55% |
| `within_five_seconds` | 5 s | 60.0 s | 70 s |
| `site_was_starved` | 2 s | 2.96 s, 2.99 s | 5 s |
| `loses_power_leaves`, refused | 0 | 7.5% | 20% |
| `one_route_that`, refused | 0 | 1.1% | 10% |
| `excess_newcomers`, 503s for each reset | 0.01 | 0.046, 0.050 | 0.15 |
| `five_distant` | 20 s | 14.9 s, 16.9 s | 40 s |
| `SlowGateway`: longest wait, time shut, resets | 2 s, 2 s, 0 | 3.2 s, 6 s, 249 | 3.5 s, 6.5 s, 250 |
| `Uploads`, refusals | 0 | 1,982 | 2,520 |
| `LongPolls`, refused of 220 | 0 | 70 | 80 |
| `HeldBytes`, streams that must end | 0 | 2 | 2 |
| `UnreadAnswers`, sockets that must wake | 0 | 65 | 67 |

The filter's two bugs are already at or near their worst: 36 of 40 clients are locked out, and 3 of 3 sightings missed. So their tests assert that the harm ends with the flood, and that a lock-out spares the next network.

## Wrong guesses

- The first bounds on the worst span were 85% for `slow_server_that_says_100`, and 80% for `draining_origin_uses`. With seven tests on six cores, 0.4.0's programs gave 83.6% and 71.7%.
  To tell load from a regression, both releases ran side by side, four tests on two cores. The first test gave 56 to 96% on 0.3.0 and 52 to 95% on 0.4.0, in six runs each. The second gave 2 to 26% and 0 to 20%
  in four, and no figure in two. So the worst span follows the machine's load in both, and those two bounds were widened, to 70% and to a mean of 80%.
  A second reader put them back: they had been moved because they failed, and that mean would excuse two seconds with no request at all. Both tests need cores of their own.
- `site_was_starved` was expected at 2.3 s: the site's pause of 0.8 s, and the stay of 1.5 s. But pauses of 0, 0.3, 0.8 and 1.2 s gave 1.51, 1.84, 2.99 and 2.97 s, with 0, 2, 4 and 4 retransmissions.
  So after the longer pauses the request arrives only with TCP's next repeat.
- A slow silent server uses two thirds of its cap on average, but 60% in its worst 5 s, since its permits come back in waves.
- A damaged answer gives `key_running` while the other voters are down, and not `key_answer_withheld`.
