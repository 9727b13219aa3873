# An old controller disk went unnoticed if gateways had not noted the version

**Found by** two model testers. A block was lifted and its number used again, after a power cut within 2 s of the write, or at any time after a gateway's disk had been full.

**Cause.** Gateways noted the version every 2 s, and never tried a failed write again.

**Fix.** They note each version on arrival, through `StateFile`, which retries until it is on disk. An acknowledgement waits until most gateways with a working disk have noted it.

**Not taken.** A hold whenever the store resumes short of a witnessed mark. The mark moves with the store's clock, so every old disk would darken a restarted mesh though no rule was lost.

**Cost.** An acknowledgement waits for one more synced file, and under steady changes a gateway writes that file without rest. A disk that fails, or takes over 2 s, is not waited for. If all are so just then, the loss still goes unnoticed.

**Test.** `test_an_old_controller_disk_is_noticed_after_a_power_cut_just_behind_a_write`.
