# A purge leaves the keys, and leaves the unit enabled

**Found by** a model tester. After a purge and a new install, the gateway started under its old name.

**Cause.** `postrm` removed neither `/etc/seawall` nor the links that `systemctl enable` makes. It also failed if the state folder was a disk of its own.

**Fix.** It removes both, and empties a folder that is a mount point.

**Cost.** A purge deletes the service's certificates too, if they are kept in `/etc/seawall`.

**Test.** `test_a_purge_leaves_no_key_and_no_enabled_unit`.
