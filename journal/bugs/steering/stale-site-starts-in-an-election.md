# A site with an old profile announced if it started during an election

**Found by** a model tester. All 20 connections to a service that the site lacked timed out.

**Cause.** Only a silent site is held back. A new leader's first orders and lease came before the site's next report, and the site took those orders for a verdict.

**Fix.** When all else lets it announce for the first time, a site sends a report with a random number, and waits for orders that repeat it. The leader
repeats it only once that report is in the stored orders. The site gives up after ten questions, counted and not timed, so that its own pause ends no wait.

**Cost.** One round trip at each start, or 2 s under a leader of 0.5.0 and under `rules override`.

**Tests.** `SiteEndTest.BeginsToAnnounceOnlyOnOrdersThatAnswerItsReport` and `BeginsToAnnounceIfNoLeaderAnswers`. The tester's own test, which failed at its first try, passed its six.
