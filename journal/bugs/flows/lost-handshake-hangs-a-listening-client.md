# One lost packet hung a client that waits for a greeting

**Found by** a model tester. With 3% loss, 10 and 16 of 400 passthrough clients had neither a greeting nor a reset after 90 s.

**Cause.** A site kept nothing for a SYN, and such a client sends the handshake's last ACK only once.

**Fix.** The filter copies the SYN-ACKs of passthrough services to the daemon, which repeats each until a gateway answers or publishes the flow. That draws the ACK again, whether the line or the backhaul lost it.

**Cost.** A forged SYN to such a service can draw six answers. So a site repeats those of at most 2,000 SYNs a second, and each thread holds 64 for one network. Beyond that, or if the site dies just then, the hang remains: no site can keep state for every SYN of a flood.

**Tests.** `SynAckRepeats` in `tests/flows`, and `test_a_client_whose_handshake_loses_its_last_packet_is_greeted` in `tests/faults/test_passthrough_bytes.py`.
