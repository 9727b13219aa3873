# Dates and references were masked

**Found by** a model tester. With the application at 10.11.12.13, `payouts-2026-10-11-12-13.csv` and `trip-10-11-12-13` were changed.

**Cause.** Dashes had no test for a longer row, a file's ending passed for a domain, and `ip-` could be the end of a word.

**Fix.** All three are tested (`hiding/neighbours.cpp`).

**Cost.** A host named `vip-10-11-12-13`, without a domain or a port, is now left in a body.

**Test.** `Hiding.AnAddressThatReadsAsATimeLeavesTimesAlone`, `Hiding.LeavesWhatOnlyResemblesTheAddress`.
