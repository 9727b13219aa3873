# A compressed 206 that was no range of bytes got 502

**Found by** a model tester, before release. A list paged with `Range: items=0-24`, or a batch's partial success, got 502 whenever it was in gzip, and a keyed one lost its outcome.

**Cause.** Every 206 that did not say `bytes 0-` was taken to lack its start, and a coding cannot be undone from the middle.

**Fix.** Only a 206 that says `bytes` is a range. Any other is searched and masked like a 200. One that lacks its start after all fails to decode, and is still withheld.

**Test.** `Ranges.A206ThatIsNoRangeOfBytesIsAWholeBody`.
