# A handshake on reused ports hung while silent ones had all the room

**Found by** a model that suspected `keep_waiting` from reading it. A unit test then showed it.

**How it showed.** With the table of silent handshakes full, a client that dialled from the ports of a connection which it had forgotten was neither served nor reset.

**Cause.** A handshake that finds no room is dropped, since its data will bear the cookie again. But on an open connection's ports that data must wait in the same table.

**Fix.** Such handshakes may fill the table to twice its bound.

**Test.** `Handshakes.OnReusedPortsGetThroughWhileSilentOnesHaveTakenAllTheRoom`.

**Still open.** A passthrough client that waits for a greeting depends on the site's repeated SYN-ACKs, so it hangs if the table stays full for 31 s.
