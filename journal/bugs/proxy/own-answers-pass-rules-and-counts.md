# A flood with an empty key was never slowed, and no rule could refuse it

**Found by** a model tester. One address sent heads of 31 KB on 200 connections, and 8 to 19 of 100 payments were on time. `Max-Forwards: 0` got 200 under a `drop` rule.

**Cause.** The gateway answered both before it asked the rules or admission. Each head also cost 4 ms, since every field was compared with every item of `Connection`, and nothing charged for that.

**Fix.** Such requests pass the rules, and count against their source as dropped ones do. `Connection` is read into a set. What reading still costs, also in tiny chunks,
is [charged to the source](../../decisions/proxy/costly-work-takes-turns-by-source.md), and so is every refusal that the cap does not bound.

**A wrong turn.** The new test first failed on the fix, where the flood has no empty key. It then reached the test's application in Python, which shares a process with the clients. With nginx in its place it passes.

**Tests.** `test_a_flood_that_is_costly_to_read` and `test_rules_judge_requests_that_the_gateway_would_answer_itself` in tests/faults/test_costly_requests.py.
