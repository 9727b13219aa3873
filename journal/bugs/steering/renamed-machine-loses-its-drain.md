# A renamed machine loses its drain

**Found by** a model tester. One of a site's two machines was drained, stopped, renamed and started. It announced at once.

**Cause.** A machine's drain is kept by its name, and only sites and neighbours are followed by their addresses.

**Fix.** `follow_renames` follows each machine of a site by its address too.

**Test.** `test_a_drained_machine_stays_drained_under_a_new_name`.
