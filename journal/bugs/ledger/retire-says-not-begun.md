# `ledger retire` said that a running ledger had not begun

**Found by** a model tester, while a store that was founded again waited for an absent gateway. The message did not mention force.

**Cause.** Any order that led to no new roster got that message.

**Fix.** `retire` says that it needs force. Other orders say that the ledger is waiting, and for what.

**Test.** `no_site_that_is_up` in tests/faults/test_missed_terms.py.
