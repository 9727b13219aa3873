# Damaged stores of 0.1.0 were imported as if they had no keys

**Found by** reading. With all three origins' old stores damaged, the upgraded ledger began at once, without the paid keys.

**Cause.** A voter that has copies elsewhere sets a damaged store aside. Nothing counted how many had done so.

**Fix.** It notes that in its head and tells the controller. If as many have as make a majority, the new ledger begins with every range lost, and refuses keys for a retention or until it is forced.

**Cost.** It also refuses when the one sound store had every key.

**Test.** `test_damaged_stores_of_0_1_0_let_no_key_run_twice`.
