# A refused detour got no second try

**Found by** the independent check: over 200 requests were refused while other origins had room.

**Cause.** Reports of room are a moment old, and leave out a service's `max_rps`. A host's refusal went straight to the client.

**Fix.** A refusal for lack of room that comes within 0.6 s is ruled on once more at home, which may serve the request or pick another host. The request has
reached no application, so this repeats nothing. Bodies over 256 KiB are not held, and get no second try.

**Cost.** Such a request counts twice towards its source's weight.

**Tests.** `test_a_detour_that_its_host_refuses_is_tried_at_another`, `Detours.NoneGoesBackToTheHostThatRefusedIt`.
