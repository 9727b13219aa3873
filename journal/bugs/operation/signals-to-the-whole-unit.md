# `systemctl kill -s USR2` or `-s HUP` ended a daemon's children

**Found by** a model tester. SIGUSR2 ended every shard, and 6 of 6 payments lost their outcomes. SIGHUP ended a site's keeper of BGP sessions, and a controller's etcd.

**Cause.** systemd signals every process of the unit, and those had the default action.

**Fix.** Every child starts with both signals ignored, which leaves no gap after its exec. A controller ignores SIGUSR2.

**Test.** tests/faults/test_harmless_mistakes.py: `signals_to_all`.
