# A failure of DNS could still pass for a denial

**Found by** a model tester, in [the fix for deleted names](dns-failure-and-denial-look-alike.md). In two cases a working service refused everybody after 13 s, where 0.4.0 served on.

**Causes.** The C library gives the verdict of the last source in nsswitch.conf, so with `hosts: dns files` SERVFAIL reads as "no such name". And the 13 s ran on while a look-up hung, so one denial before an outage was enough.

**Fix.** Before a name with addresses counts as denied, the name server is asked directly, and its failure counts as a failure. No name loses its servers while a look-up is under way.

**Cost.** One more query for each denial. On a host with no working name server, a name that is deleted from the hosts file keeps its servers, as in 0.4.0.

**Tests.** The two `name_server` tests in tests/faults/test_working_servers.py.
