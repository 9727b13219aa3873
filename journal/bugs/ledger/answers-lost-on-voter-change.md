# Answers that came after a change of voters were lost

**Found by** a model tester. Adding gateways under load lost 6 to 10 of 1,400 answers. Random faults in a mesh of two origins lost 2 to 12 when one origin's disks were emptied.

**Cause.** An answer went to the claim's winners as long as one of them was still listed, though the others had been replaced and their successors had finished copying. That left one copy, or none.
In the random faults, kills and restarts kept changing the voters under slow payments, and the emptied origin then took the only copy. That reading comes from the code:
the lost keys were not followed one by one. With the fix, the same seed loses none.

**Fix.** [Every member has every answer](../../decisions/ledger/every-voter-has-every-answer.md). An update still on its way when a voter joins is sent to that voter too.

**Tests.** `Upkeep.AnAnswerThatComesAfterItsVotersHaveChangedIsKept` and `AVoterCopiesTheAnswersThatTheirOwnerCouldNotSendIt`.
