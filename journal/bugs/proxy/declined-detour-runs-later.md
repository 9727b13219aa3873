# A payment ran after its client had been told 503

**Found by** a model tester. A host froze, the home [tried the detour anew](502-for-a-detour-that-never-ran.md), and the application there declined it. The host woke without having heard the home give up, found the key unused, and ran the request.

**Cause.** The gateway's own refusals became 502 while the first attempt was in doubt. The application's did not.

**Fix.** They do now.

**Test.** `test_no_request_is_declined_that_a_frozen_host_may_yet_run`.
