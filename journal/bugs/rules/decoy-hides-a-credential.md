# A decoy header or another spelling hid a blocked credential

**Found by** model testers, in three forms: a blocked certificate beside any credential header, a blocked key behind an empty one of the `credential_headers`,
and a `Basic` credential with its padding changed. Each got 200, and the application knew the client.

**Cause.** Rules saw the first credential and the usual headers, each in the spelling that was sent.

**Fix.** A request has a set of accounts: its certificate, and each value of each configured or usual header. A stored rule holds only a digest, so digests stay as they were,
and `Basic` is decoded leniently and written again in each spelling that an operator may have had. `per account` spends the limit of each, since a decoy also bought a new allowance.
Two ways to win an `allow` went too: an allowed decoy beside a blocked credential, and an allowed certificate's subject typed into a header.

**Cost.** Clients that share a certificate or an application's key beside their own credential now share its `per account` limit. No request shows which of two credentials is the decoy.
`per header NAME` does what they had.

**Left.** A subject in a header is known by its `CN=`. An allowed subject without one can still be typed.

**Tests.** `test_a_decoy_hides_no_certificate`, `test_a_decoy_hides_no_credential` and `test_a_basic_credential` in tests/faults/test_rule_evasion.py.
