# A cut copy by `renew-certificate` destroyed the good certificate on disk

**Found by** a model tester. ssh broke after its command had begun. The gateway served on, but could not start again until the script's next run.

**Cause.** `install` reads an empty input and succeeds, and `mv` replaces the good file.

**Fix.** The copy is put in place only if it has the length of the original. An unreadable key ends the script before any copy.

**Cost.** None.

**Test.** `test_a_cut_copy_leaves_a_gateway_its_good_certificate` in `tests/faults/test_false_successes.py` fails on 0.4.0.
