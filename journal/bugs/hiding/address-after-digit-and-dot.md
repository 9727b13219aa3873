# An address after a digit and a dot leaked

**Found by** a model tester. Tomcat's `JSESSIONID=...FE66.10.0.0.40` leaked in 65 of 100 logins. `10.0.0.40.443`, `IP-10-0-0-40` and escaped dashes
leaked too.

**Cause.** One character on either side decided whether the address was part of a longer row of numbers.

**Fix.** Whole words decide (`hiding/neighbours.cpp`): only a short number is a group, and a domain, a port or a long token overrules a single one.
Dots, dashes and colons share one table of escapes.

**Cost.** A five-part version with a port or a domain behind it is masked if it ends in the address.

**Test.** `Hiding.MasksEveryFormInWhichServersNameThemselves`.
