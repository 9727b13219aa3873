# Status is calm with a certificate for another name (open)

**Found by** a model tester. A reload refused a certificate that lacked the service's host, but the gateway served it after a crash. `status --wait` succeeded. Beside a busier service, all 140 payments failed and the first line stayed calm. Only the table of certificates named the flaw.

**Cause.** The refused file stays on disk, and a start takes it. The verdict counts certificates that have expired or are not valid yet, but not those for another name.

**Test.** `tests/faults/test_refused_certificates.py`.
