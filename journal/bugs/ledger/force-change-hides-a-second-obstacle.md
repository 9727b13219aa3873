# A `force-change` that the manual called safe charged twice

**Found by** a model tester. Status named only an unchecked disk, while two gateways that alone knew some keys were down too. Force gave those keys up.

**Cause.** Only the first reason was shown, and force waived every stuck range.

**Fix.** Both reasons are shown. While any disk is unchecked, force refuses to give up absent nodes' keys unless `--without` names them. It decides that when it runs, so a node that fails after the operator read the status is covered too.

**Cost.** The ranges that are only unchecked stay stuck until the operator has started or given up those nodes.

**Tests.** `test_force_change_for_an_unchecked_disk_gives_up_no_absent_gateways_keys`.
