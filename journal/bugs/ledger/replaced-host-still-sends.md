# A payment ran twice after its gateway was started on another host

**Found by** a model tester. A host lost its network with a payment in its send queue. Once a spare ran under its name, `resolve not-run` needed no `--stopped`. The retry
was charged, and so was the first request when the old host came back.

**Cause.** Any later run of a name was taken to prove that the earlier ones had ended.

**Fix.** A gateway notes its runs in its runtime folder, with its address and the folder's inode. It tells the others which runs it found there, and only those count as ended.

**Cost.** `--stopped` is also needed for runs of 0.4.0, and after a reboot. At first the state folder counted too, but a clone of the whole disk that takes over the address looks just like a reboot.

**Tests.** `test_a_key_is_not_freed_while_the_replaced_host_of_its_gateway_may_send_it`, `same_disk_alone`, `EarlierRuns.*`.
