# One source's long responses erase those of others

**Found by** a model tester, before any release had it. At 13 responses of 1 MB a second, a cap of 100 and a disk of 400 MB, ten of ten other responses of 50 KB were gone in 30 s. 0.4.0 kept them. Short responses and keys stayed.

**Cause.** [The budget for long responses](long-answers-are-rationed.md) is gone, and a short disk deletes the oldest long ones, whoever they are for.

**Fix.** Each gateway counts the bytes of long responses that it has stored for each source, and gateways tell each other when their disks are nearly short.
Only then, a source that has filled a quarter of such a disk gets no more long responses stored. Its keys and short responses still are.

**Not taken.** Deleting the heavy source's old responses instead. A disk frees whole files, in which all sources are mixed.

**Cost.** On a short disk a heavy source loses its newest long responses, not its oldest, even if it is the only client. Each gateway counts alone and from its start,
so a client that spreads over more than three addresses or gateways can stay under the share. A 0.4.0 voter does not tell of its disk.

**Tests.** `test_one_sources_long_responses_do_not_erase_those_of_others`, `DiskShare.*`.
