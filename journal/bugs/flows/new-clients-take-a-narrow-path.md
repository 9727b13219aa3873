# New clients were sent by a path that was known to lose long packets

**Found by** a model that tried what operators of other scrubbers have reported.

**How it showed.** With one of two origins behind such a path, 62% of 2 KB payments were on time.

**Cause.** The site's probe found the path, but only status used the result.

**Fix.** Such a gateway gets new clients only when no other wants them. All of 100 payments were then on time (one run).

**Test.** `Handshakes.GoByAPathThatLosesLongPacketsOnlyIfNoOtherGatewayHasRoom`.

**Still open.** Connections that are already at that gateway stay on the path. A relay would save them.
