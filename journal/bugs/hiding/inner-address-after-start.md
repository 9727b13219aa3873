# An address that came after the start was never hidden

**Found by** a model tester. The interface towards the application got its address 3 s after the gateway started, and 20 of 20 answers named it.

**Cause.** The source address was looked up once, at set-up, and a failure was ignored.

**Fix.** The gateway looks twice a second, and keeps its last 16 former addresses, since applications go on showing what they stored. Looking alone
leaves half a second after a change, so a worker also takes the address of each connection to the application.

**Cost.** One `getsockname` for each new connection.

**Test.** tests/faults/test_hidden_addresses.py: `an_inner_address_that_comes_late_or_changes_is_hidden_at_once`.
