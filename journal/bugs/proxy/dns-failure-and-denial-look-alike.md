# A failure of DNS stopped the service, and a deleted name did not

**Found by** model testers. A restart while DNS failed left a gateway without servers, and any restart reset the WebSockets of named servers. A failed A query took the working server away if the name had an AAAA record. A name that was deleted, or moved to a public address, kept its servers for good, and another program got 20 of 20 payments.

**Cause.** Addresses lived only in memory. The resolver took a denial for a failure, and half an answer for a whole one.

**Fix.** [The table of servers](../../decisions/proxy/one-table-of-servers.md) saves each name's addresses, and a start waits up to 2 s for names that it lacks. A pool adopts connections to servers that have left. A denial takes a name's servers away after 13 s, and a public address at once. A family that is missing from an answer is asked for again by itself. Always asking for each family would let DNS add addresses to a name that the hosts file overrides.

**Cost.** A name that is wrongly deleted now takes its servers out. A restart still resets a WebSocket whose server left over an hour ago.

**Tests.** tests/faults/test_remembered_servers.py and tests/gateway/resolver_test.cpp.
