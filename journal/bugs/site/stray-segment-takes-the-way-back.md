# One forged segment took a client's way back

**Found by** a model that tried what operators of other scrubbers have reported.

**How it showed.** A segment with wrong numbers came from another router on the link. The payment ran, and its client had neither an answer nor a reset after 15 s.

**Cause.** `ReturnPaths` learnt a client's router from any packet of a known flow.

**Fix.** Only a valid cookie sets the way at once. Any other segment by a new router is a proposal, which the next reply confirms if both numbers are within 4 MiB. The way is needed only when a reply leaves, and a reply bears the true numbers, so no message was added and a client that moves loses nothing.

**Test.** `WaysBack` in `tests/site/return_paths_test.cpp`.

**Cost.** While proposals wait, each reply is parsed and looked up once more. A link with one router never has any.
