# A detour went by one gateway's description

**Found by** reading. While a reload had reached only one of two gateways, the host let out an address that the home already hid, and ran the request of a
client that it knew to be revoked.

**Cause.** Only the host searches, and only the home verified.

**Fix.** The opening carries the client's chain and the home's hidden addresses. The host verifies the one and adds the other to its own for that request. A host whose
hiding is off refuses a guest whose home has it on. Openings of 0.2.0 have neither field, and are taken as before.

To search again at the home was the other way. It would decode every answer twice, and could not read a range that the host had cut.

**Cost.** A verification for each guest with a certificate, and 6 bytes for each hidden IPv4 address in each opening.

**Tests.** `only_its_home_knows` in tests/faults/test_hiding_gaps.py, and `host_of_a_detour` in test_open_connections.py.
