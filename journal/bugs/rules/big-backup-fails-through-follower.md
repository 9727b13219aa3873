# A backup of over 60 MiB failed through a controller that did not lead

**Found by** reading, and then shown with 1.2 million IPv6 rules: the call got 413.

**Cause.** An answer passes between controllers as one message.

**Fix.** The leader compresses such a backup off its loop, and the controller that was called expands it.

**Test.** `test_a_backup_of_over_60_mib_comes_through_every_controller`.
