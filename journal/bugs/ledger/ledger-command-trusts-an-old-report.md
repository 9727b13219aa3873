# A ledger command failed while payments ran

**Found by** the full test run, once. `ledger resolve` said that no gateway can use the ledger, half a second after a new mesh had served keyed requests.

**Cause.** The command picks a gateway by the controller's last report. A gateway probes the voters twice a second, and reports once a second.

**Fix.** The command looks again for up to 3 s.

**Wrong guess.** That only the report was old. Asking the gateway itself would have left the probe's lag.

**Cost.** Without a majority, these commands take 3 s to fail.

**Test.** `test_the_ledgers_commands_work_as_soon_as_payments_do` meets the race in one of four runs on the old code.

**The other way round.** Just after the first gateway by name had died, `ledger lost` chose it and failed. The command now goes on to the next gateway that answers, after its usual retries.
`test_the_shards_of_a_silent_gateway_may_yet_send_until_it_has_started_again` failed in both runs on the old code.
