# An export that was made while a request ran freed it

**Found by** a model tester. The three lines were pasted whole, so the export was older than the list. A request that began before the export, was
charged after it and then lost its outcome was freed, and ran twice. So did one sent in the same second as the file was written.

**Cause.** The file's time was compared with that of the claim, in whole seconds. Nothing recorded when a request stopped running.

**Fix.** A gateway tells the others when it loses outcomes, in the message that says whom it hears. A dead gateway's requests ended when it was
last heard, and those that a gateway knows nothing of are taken to have ended when it started. Only a later export shows that a request did not run.
The message names just the oldest attempt, so its size is fixed, and younger ones may seem to have ended later than they did.

**Not taken.** A time in the ledger would have changed its format. Wanting the export to be newer than the list would have refused every pasted recipe.

**Cost.** Up to ten small messages a second to each gateway while outcomes are being lost. An application that goes on working after the loss is still the
operator's to wait for.

**Test.** `test_an_export_frees_nothing_that_was_running_when_it_was_made`.
