# A copy of an old export, or a short one without an origin, freed charged keys

**Found by** model testers, by reading. An export's age was its file's time, which a copy renews. A missing origin showed only from 20 known keys on.

**Fix.** A claim's note names the last key that succeeded at that gateway on the same path. The application had recorded that one before this request was
sent, so any export that is new enough and covers that origin and path has it. A file that lists answered requests and lacks it frees nothing there.

A file with only lost keys is exempt: it is what a query for the listed keys gives. The note's length of the key had a spare byte, so notes of 0.2.0 open as they are.

**Not taken.** Wanting a row that is newer than the lost request: after the only application has died there is none.

**Cost.** A key's length in every note. An application that does not record some successes has some keys left lost. An export made between that success and the lost request still passes.

**Tests.** `test_a_fresh_copy_of_an_old_export_frees_nothing`, `test_a_short_export_that_lacks_an_origin_frees_nothing_there`.
