# Status is calm with a certificate for another name

**Found by** a model tester. A reload refused a certificate that lacked the service's host, but the gateway served it after a crash. `status --wait` succeeded. Beside a busier service, all 140 payments failed and the first line stayed calm. Only the table of certificates named the flaw.

**Cause.** The refused file stays on disk, and a start takes it. The verdict counts certificates that have expired or are not valid yet, but not those for another name.

**Fix.** A certificate that is for none of its service's hosts is an outage. One that lacks only some is not, since a list may hold a name that nobody uses over TLS. The gateway still starts with the file.

**Test.** `tests/faults/test_refused_certificates.py`.
