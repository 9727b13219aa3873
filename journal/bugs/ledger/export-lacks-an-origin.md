# An export that lacked an origin freed that origin's payments

**Found by** a model tester. The export had the records of two origins of three. The charged payments that were lost at the third were freed, and ran twice. The
origin that has failed is the likeliest to be left out.

**Cause.** The file was checked for its service, and not for its origins.

**Fix.** If the ledger knows 20 or more of the file's keys and none went to an origin, nothing is freed there. Fewer say too little: with three even
origins, 20 miss one by chance about once in 3,000 times.

**Cost.** An origin that has charged nothing lately has its keys left lost, to be picked from the list by hand.

**Test.** `test_an_export_that_lacks_an_origin_frees_nothing_there`.
