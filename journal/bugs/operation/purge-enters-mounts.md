# A purge deletes files that are only mounted in its folders

**Found by** a model tester, in the fix that [removes the keys](purge-leaves-keys.md). With shared certificates mounted at `/etc/seawall/tls`,
a purge deleted them, failed at the mount point, and left the state.

**Cause.** `rm -rf` crosses mounts. The test for a mount point also followed links, so a log folder that linked to a disk would have emptied that disk.

**Fix.** `postrm` follows no link, and enters nothing that is mounted below one of its folders. `--one-file-system` would not see a bind mount.

**Cost.** A ledger on a disk that is mounted below the state folder stays, without its key.

**Test.** `test_a_purge_spares_what_is_mounted_or_linked_in_its_folders`.
