# An old flow kept a dead gateway's client from its reset

**Found by** a model tester, before release. 100 clients vanished after each request and used their ports again, while a gateway was killed every 4 s. In 30 s, 8 requests got neither an answer nor a reset. Release 0.2.0 had none.

**Cause**, from reading. A site resets only when every [claim](../../decisions/flows/rival-claims.md) is gone, and the old flow at a living gateway gave way only to a published rival. One whose gateway died first was never published to it.
Also, the old flow's probes displaced the site's note of the new connection's numbers, which the first reset needs.

**Fix.** A stray segment contests a flow just as a publication does. A segment that acknowledges the site's latest handshake goes to that claim alone, and so draws its reset at once.
A reply from another run no longer displaces the note. The second of these alone left 3 to 13 hangs in a run; with all three, five runs had none.

**Cost.** At first [forged segments could end a connection](forged-segments-end-a-connection.md), so a stray now counts only where the site knows a second claim.

**Tests.** `OldFlows.KeepNoResetFromANewOneWhoseGatewayDiedBeforeItToldThem`, `OldFlows.KeepNoResetFromAHandshakeWhoseGatewayDied` and `OldFlows.HideNoRecentClientOfADeadGatewayBehindTheirProbes`.
