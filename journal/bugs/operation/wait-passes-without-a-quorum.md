# `status --wait` passed while the store had no quorum

**Found by** a model tester, at the last step of replacing the only controller. No rule could be added for another 12 s.

**Cause.** The controller went by etcd's last answer until its next question timed out.

**Fix.** A controller lacks a quorum as soon as it does not hear most of etcd's voters. That changes only what it reports.

**Cost.** None.

**Tests.** `test_a_rule_can_be_added_once_waiting_ends_after_a_controller_is_replaced`.
