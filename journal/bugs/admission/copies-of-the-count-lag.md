# Other nodes' copies of the unread count lagged

**Found by** a model tester. A burst just before a reboot with no disk let a frozen server read 111 to 114 requests at a cap of 100. The same window made `reboots_with_no_record` fail now and then.

**Cause.** The copies had the count of up to 0.25 s ago.

**Fix.** They now hold a bound, `UnreadBound`: the recent peak and an eighth of the share. Shards may leave more unread only once every reachable holder has acknowledged a higher bound.

| Option | Outcome |
| --- | --- |
| Raise the limit when one holder has the bound | Rejected. That holder may restart with the gateway, as in the test |
| Record twice the peak | Rejected. A busy gateway would inherit nearly its whole share, and serve nobody for as long as one server stayed off |
| Use the lease's kept part | Rejected. A lone gateway has none, and witnesses do not give it back |

**Cost.** A burst beyond the margin waits for two 10 ms ticks and a round trip, or for about a second if a holder has just died. After a crash and reboot, up to an eighth of the share more stays held until every server has answered a probe.

**Tests.** `test_the_cap_holds_after_a_reboot_though_the_last_count_reached_no_other_node`, and `just_as_a_server_freezes`, which has lost its mark.
