# Withheld cores failed the tests of the cap's use

**Found by** CI. Two tests in `test_usable_cap.py` measured 62 to 93 requests a second where they need 72 or 95. The hypervisor was taking 11 to 38% of all processor time.

**Cause.** A permit returns one second after the server has read its request. So the cap goes unused while the client, the gateway or the server cannot run, and a later burst cannot make up for it. That this caused these failures is an inference: they came only on such a host.

**Change.** The tests still ask for 95. A shortfall counts as the known bug about machines short of CPU only as far as the kernel reports time stolen from the test's cores during the measurement. With no stolen time the limits are as before, and the upper limit is never excused.

**Cost.** On a host that steals 30%, a loss of up to 30% shows as an expected failure and not as a failure.

**The same in the floods.** With half of all time stolen, a flood's generator ran 1.7 s late, which makes the run invalid. Such a run is now listed as skipped if over a fifth of its time was stolen, and still fails otherwise. The cap is judged either way.
