# Outcomes waited for the next batch of claims

**Found by** a model tester, in a change for speed that had not been released.

**How it showed.** With voters 110 ms away and 390 payments a second, a shard was killed nine times. In three runs, 10, 12 and 8 clients that had read their 200 got `key_outcome_lost` on a retry. The build before lost none.

**Cause.** Once a shard [began requests in batches](../../decisions/proxy/beginning-requests-together.md), it sent the voters nothing between them. An outcome so stayed in its memory for up to 15 ms after the response had left.

**Fix.** That pause is gone. A batch's claims still leave together, and outcomes leave as they did before.

**Cost.** Voters get more messages. The batches' figures, and those of the full-size runs, were measured with the pause.

**Test.** None is in the suite, since the loss is a race with a kill that the ledger's own period still allows.
