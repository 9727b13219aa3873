# A renamed service's export freed keys of the one that took its name

**Found by** a model tester. `api` became `api-v1`, and a new service was called `api`. An export of the first freed a charged key of the second.

**Cause.** An export stands for its service's former name too, and a lost key shows only the name that it is stored under.

**Fix.** An export frees nothing that is stored under a name which two services use.

**Test.** `test_an_export_frees_nothing_of_a_service_that_took_the_name_of_its_own`.
