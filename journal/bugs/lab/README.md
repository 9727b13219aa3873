# The lab and the tests: bugs

In these the fault lay in a test, a judge or a scenario.

- [`make test` ran none of the fault tests of HTTP/2 and IPv6](ctest-misses-names-with-digits.md)
- [The dashboard's test could finish before a site had reported twice](dashboard-test-outruns-reports.md)
- [A test measured a folder that was being written](disk-use-test-races-its-jobs.md)
- [Health checks swamped the rig's own server](health-checks-swamp-the-rig.md)
- [The judge timed a request that had not arrived](judge-misses-a-joined-segment.md)
- [A test of lost withdrawals failed one run in five](lost-withdrawal-test-races-a-dead-end.md)
- [The independent check's server took a reset for an end](server-takes-a-reset-for-an-end.md)
- [Withheld cores fail the tests that measure a rate (open)](stolen-cores-fail-the-use-of-the-cap.md)
- [A flaky test: a stopped application answered](stopped-test-server-loses-its-port.md)
- [Tests stalled each other, and the emulator crashed its guest](tests-stalled-each-other.md)
- [Three shipped scenarios break promise 5](timeouts-in-three-scenarios.md)
