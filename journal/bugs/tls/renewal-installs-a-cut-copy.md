# A cut copy by `renew-certificate` destroyed the good certificate on disk

**Found by** a model tester. ssh broke after its command had begun. The gateway served on, but could not start again until the script's next run.

**Cause.** `install` reads an empty input and succeeds, and `mv` replaces the good file.

**Fix.** It is not fixed yet.

**Test.** `test_a_cut_copy_leaves_a_gateway_its_good_certificate` in `tests/faults/test_false_successes.py` is expected to fail.
