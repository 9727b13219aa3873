# `check` fails every file on a machine without D-Bus

**Found by** a model tester, in the fix that [tries files in the unit's sandbox](check-passes-and-start-fails.md). The unit itself started well.

**Cause.** `systemd-run --wait` needs the message bus, which the package does not depend on, and its failure was read as the file's.

**Fix.** The trial is a oneshot unit, whose start systemd awaits on its own socket. It costs nothing.

**Test.** `test_check_needs_no_message_bus`.
