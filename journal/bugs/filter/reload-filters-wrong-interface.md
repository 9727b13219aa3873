# A reload that named another existing interface made a black hole

**Found by** a model tester. A neighbour's `interface` was mistyped as that of another link. The reload succeeded, the filter left the real uplink, and the
site announced there and answered nobody. Only `seawall check` told.

**Cause.** The reload asked only whether the interface exists.

**Fix.** A start, a restart, and a reload that changes a neighbour's interface or local address are refused if the address surely lies elsewhere: every device
beneath it, through any VLANs, bridges and bonds, ends in a card or a veth, and none is the named one. An address that is nowhere yet passes, since no session can come up.

**Failed try.** The first rule refused whatever it did not recognise. At a start it kept a working site down, whose VLAN was a tap that a program fed. What a tap,
a tunnel or a switch's port stands on cannot be seen, so those now pass. Listing devices also failed on the `null` link of an unbound tunnel such as `tunl0`.

**Cost.** One run of `ip` for each such neighbour.

**Tests.** `test_a_reload_that_names_another_links_interface_changes_nothing`, `test_a_site_whose_file_names_another_links_interface_neither_restarts_nor_starts`
and `Preflight.RefusesAnInterfaceOnlyIfTheAddressIsSurelyOnAnotherWire`.
