# One source's long responses erase those of others

**Found by** a model tester, before any release had it. At 13 responses of 1 MB a second, a cap of 100 and a disk of 400 MB, ten of ten other responses of 50 KB were gone in 30 s. 0.4.0 kept them. Short responses and keys stayed.

**Cause.** [The budget for long responses](long-answers-are-rationed.md) is gone, and a short disk deletes the oldest long ones, whoever they are for.

**Fix.** It is not fixed, and none was tried. A budget for each source could apply only while voters are short of disk, but owners do not hear of that.

**Tests.** `test_one_sources_long_responses_do_not_erase_those_of_others`.
