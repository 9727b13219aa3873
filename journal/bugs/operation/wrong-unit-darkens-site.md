# Stopping a unit deleted the runtime directory

**Found by** a model tester. Starting the controller's unit by mistake on a site removed `/run/seawall`, and the site went dark at its next change. On
a gateway, `systemctl stop` removed the record of unsent keys.

**Cause.** The three units share one `RuntimeDirectory`, which systemd removes when any stops.

**Fix.** All three preserve it. A purge removes it.

**Test.** `test_no_unit_removes_the_runtime_directory_when_it_stops`, `test_unsent_keys_are_freed_after_systemctl_stop`.
