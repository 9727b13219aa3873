# A half-closed connection hung after its move into the kernel

**Found by** a model tester. After a server's half-close, uploads stopped if the client's window was 65,535, or if a client without SACK lost 1.5 s of acknowledgements.

**Cause.** The restored socket had to send the FIN again, and until it had, Linux dropped every segment that acknowledged it. A congestion window could hold it back. So could a window of 65,535 plus one, which was cast to 16 bits.

**Fix.** The socket is shut down in repair mode, where the FIN counts as sent. The window is clamped too.

**Cost.** A FIN that was lost is repeated on the kernel's timer, and no longer at the move.

**Tests.** `test_an_upload_behind_the_servers_half_close_arrives_from_a_client_with_an_unscaled_window` and `test_a_half_closed_link_without_sack_outlives_a_short_loss_of_its_acknowledgements` in `tests/faults/test_passthrough_bytes.py`.
