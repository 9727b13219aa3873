# A test measured a folder that was being written

**Found by** one failure of `DiskUse.KeysOutliveTheirAnswers` in CI, whose output was not kept.

**Likely cause.** The test waited until the folder was below 1,280 KB, and then measured it again for its verdict, while the store's threads went on writing.
With ten copies on four cores, the first figure ranged from 880 to 1,320 KB, and five times it was within 40 KB below the limit. The second was larger than the first 91 times, by up to 29 KB.
Both at once would fail the test. That did not happen in over 1,900 runs, so the cause is inferred.

**Fix.** The store's jobs run within its commits in these tests. The limits are the same, and the eight rounds of grace are gone.

**Also.** Listing the store failed if a job deleted a file meanwhile, which could spoil the repair of a damaged file. It now passes over that file.
