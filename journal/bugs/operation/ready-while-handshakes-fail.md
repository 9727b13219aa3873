# `status --wait` succeeded while every handshake failed

**Found by** a model tester, with a certificate that lacked its intermediate. All payments failed. Status said that handshakes fail, and exited with 0.

**Cause.** That sentence was only a trouble, since scanners and attackers fail handshakes at a sound mesh too.

**Fix.** It is an obstacle while at least three handshakes a second fail, no request at all arrives, and the failures are too few to be a flood.

**Not taken.** Judging the chain itself. A leaf that a private root has signed looks just like one without its intermediate.

**Limits.** Clients with open connections hide the fault, and so do over 100 failures a second at a gateway, which pass for an attack.

**Tests.** `test_the_mesh_is_not_ready_while_every_client_rejects_the_certificate`, `MeshVerdict.HandshakesThatAllFailAreAnObstacle`.
