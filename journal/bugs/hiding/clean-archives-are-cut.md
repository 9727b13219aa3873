# The search of archives cut clean downloads

**Found by** a model tester, before release. Of 40 downloads at once of a clean `.zst` file with a window of 8 MiB, one worker cut 16. A `.zst` of 400 MB of zeros got 502. All had arrived before archives were searched.

**Cause.** Archives got the limits of content codings. But an application can be asked for another coding, and not for another file.

**A first fix leaked.** It stopped the search where a window did not fit, the text outgrew the ratio or a header never ended, and let the rest pass. An outsider could use up the room with slow downloads, and then fetch any `.zst` file unsearched.

**Fix.** Nothing passes unsearched. A window that is short of room waits, and the last 72 MiB go to one archive at a time, so half-grown ones cannot wait for each other. Archives may unpack to 1 GiB beyond the ratio, where a coding has 256 MiB.

**Cost.** Behind slow readers an archive with a large window is withheld after `application_timeout_s`. So is a clean one that unpacks to more, or has a header of over 16 MiB. Without such limits a small upload could take hours of a worker's time,
and until it is searched a clean file looks like one with an address at its end. Hiding comes first. `huge_empty_disk` and `Archives.PassIfAHeaderNeverEnds` are expected to fail.

**Tests.** In tests/faults/test_archives.py: `of_an_empty_disk_arrives`, `behind_an_empty_disk`, and both of `windows_do_not_fit`. `Archives.AreWithheldIfAHeaderIsTooLongToWaitFor`.
