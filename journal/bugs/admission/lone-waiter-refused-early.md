# A request that waited alone was refused just before its permit came free

**Found by** an unsteady test, which failed 5 times in 40.

**Cause.** After a burst, demand counts as excess for a while, and a light request then waits only 0.8 s. If the burst's last permits were all taken at once, the next comes free after a whole second.

**Fix.** The short wait keeps a queue from making everybody late. So it no longer applies to a request that waits alone while most permits are unread.

**Failed try.** Sparing every request that waits alone. Three simulations then missed their bounds on lateness and on the use of the cap. Applying it in the limits' lines too made a shard spin: a request was due while it counted as waiting, and no longer once it had been taken out.

**Cost.** Such a request may wait 1.5 s for its refusal.

**Test.** `LongPolls.ByPostAtASilentApplicationLeaveAQuarterOfThePermitsToPayments`.
