# Passthrough dropped urgent bytes

**Found by** a model tester. The last byte of FTP's `ABOR` was acknowledged and lost, and bytes behind it could be stranded.

**Cause.** The gateway's sockets took the byte out of the stream. A read that stopped at the mark was taken to have emptied the socket.

**Fix.** Sockets read urgent bytes in line, and read on after a short read once their peer has sent one. The pump sends the byte on as urgent, since otherwise a server that reads it out of band would find a stray byte in its stream.

**Cost.** One more `setsockopt` for each socket of the kernel.

**Tests.** `test_urgent_data_arrives_with_its_mark_in_both_directions` in `tests/faults/test_passthrough_bytes.py`.
