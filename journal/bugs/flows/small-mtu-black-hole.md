# Paths with an MTU under 1,064 carried no answer when ICMP was lost

**Found by** a model tester, at 1,006 and 576.

**Cause.** The kernel's probing was not allowed below segments of 1,024 bytes.

**Fix.** The floor is 512, and [the longer deadline](../../decisions/flows/survival-before-the-reset.md) leaves time to reach it.

**Cost.** A connection whose acknowledgements are lost for seconds can fall to segments of 512 bytes.

**Test.** `test_a_small_path_mtu_works_without_icmp`.
