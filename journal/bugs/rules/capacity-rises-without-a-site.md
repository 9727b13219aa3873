# The capacity rose although a site had not restarted

**Found by** a model tester. The site was cut off during a change of leader. A list that it could not hold was accepted, and it went dark.

**Cause.** A leader skipped the sites that it had not heard.

**Fix.** They count as having no more room than is known. The site also [recovers](site-gives-up-after-refused-version.md) once the list is gone.

**Test.** `test_the_capacity_rises_only_when_every_site_has_restarted`. **Cost.** A dead site holds back a raise until it returns or is removed.
