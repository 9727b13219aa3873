# `ledger lost` killed gateways of 0.2.0 during an upgrade

**Found by** a model tester. The same tester saw accounts cut at 96 bytes in the list, so that `show` called the key unused.

**Cause.** The length of a note's prior key had taken the upper byte of the key's length. 0.2.0 read past the end, and threw.

**Fix.** The head is 0.2.0's again, and the prior key follows the account after a NUL. A note keeps 512 bytes of an account.

**Not taken.** Sealing new notes so that 0.2.0 cannot open them. Its recipe would then miss the key in the export, and free it.

**Cost.** A gateway of 0.2.0 lists the prior key as the end of the account.

**Tests.** `Keyring.ANoteKeepsTheLayoutThatOlderGatewaysRead`, `test_a_long_account_is_listed_whole`.
