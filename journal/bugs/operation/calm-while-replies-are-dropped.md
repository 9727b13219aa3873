# Status says calm while the provider drops every reply

**Found by** a model tester. The router dropped packets from the service's prefix, as a provider's filter on sources does. All 85 payments timed out, at 15 a second, and status said calm.

**Cause.** SYNs that never complete count only towards a SYN flood, and so few are none.

**Fix.** It is harm if at least 3 SYNs a second come, no handshake is finished and no request is answered.

**Cost.** A scanner that keeps up that rate ends the calm of an idle mesh.

**Left.** One such provider goes unnoticed while others serve clients.

**Test.** `test_status_is_not_calm_while_the_provider_drops_every_reply`.
