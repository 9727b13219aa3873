# A reload that named another existing interface made a black hole

**Found by** a model tester. A neighbour's `interface` was mistyped as that of another link. The reload succeeded, the filter left the real uplink, and the
site announced there and answered nobody. Only `seawall check` told.

**Cause.** The reload asked only whether the interface exists.

**Fix.** For a neighbour whose interface or local address is new, the reload applies the rule of `seawall check`, and is refused if the address is on some
other interface. An address that is nowhere yet passes, since no session can come up. A start or restart with such a file is still not refused.
That was tried and undone: the rule does not know every way to stack one device on another, and it kept a working site from starting.

**Cost.** One run of `ip` in the reload for each such neighbour.

**Test.** `test_a_reload_that_names_another_links_interface_changes_nothing`; expected to fail: `test_a_site_whose_file_names_another_links_interface_neither_restarts_nor_starts`.
