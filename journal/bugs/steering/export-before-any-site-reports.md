# An old store overwrote the saved plan before any site had reported

**Found by** reading the code, and then reproduced. The controller returned on a snapshot that lacked `steering mode frozen`, while the only site was down or blank. `steering export` overwrote the good plan.

**Cause.** Only [a forced store](mode-lost-with-a-forced-store.md) waited for the sites. For any other it was enough that the gateways knew of no later rules, but only sites remember steering commands.

**Fix.** After any start from a disk, exports wait for most sites (`steering::Witnesses`). A site counts only if it has had orders since the plan was last trusted, so one that the old store filled never does.
Unless the store was forced, it is also enough that every site has reported and one counts, or that none ever had orders. Otherwise a new site would block exports.

**Cost.** After the store restarts, exports fail while half of the sites are down, or if all have lost their disks. An import or `rules resume` ends that.

**What is left.** A command is still lost if none of the sites that report had it.

**Test.** `test_the_saved_plan_survives_an_old_disk` in `tests/faults/test_backups_before_witnesses.py`.
