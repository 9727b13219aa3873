# A long Host multiplied an answer

**Found by** a model tester. 100 slow readers with a Host of 30,000 characters took two workers to 1.9 GB.

**Cause.** Each link to the application becomes a copy of the Host, whose length had no limit.

**Fix.** A Host over 261 bytes, the longest name and a port, gets 400.

**Cost.** None.

**Test.** `Request.AHostIsNoLongerThanANameAndAPort`.
