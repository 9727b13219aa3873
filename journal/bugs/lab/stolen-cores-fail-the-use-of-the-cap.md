# Withheld cores fail the tests that measure a rate (open)

**Found by** CI. Two tests in `test_usable_cap.py` measured 62 to 93 requests a second where they need 72 or 95. The hypervisor was taking 11 to 38% of all processor time. With half of it stolen, a flood's generator ran 1.7 s late, which fails its test's set-up.

**Cause.** A permit returns one second after the server has read its request. So the cap goes unused while the client, the gateway or the server cannot run, and a later burst cannot make up for it. That this caused these failures is an inference: they came only on such a host.

**Tried and undone.** The tests excused a shortfall as far as the kernel reported stolen time. A second reader found that less strict: a run with 30% stolen still used 98, so the excuse would have hidden a real loss. The limits are as they were.
