# A list that took over 10 s to spread withdrew every site

**Found by** a model tester. Both sites were receiving steadily, and were taken for stuck.

**Cause.** Only a whole version counted as progress, and the release then went on without anybody.

**Fix.** Asks count pages. The 30 s for a slow site start when half of the sites have the version, and nothing is released that most announcing sites lack. Writers still go on past stuck sites, so that the cause can be undone.

**A mistake on the way.** At first every page counted, so a site with a stuck filter held writers for 30 s and not 10. An existing test showed it.

**Cost.** If most sites are stuck, they keep announcing and no change is acknowledged.

**Test.** `test_a_list_that_takes_twenty_seconds_to_spread_withdraws_no_site`.
