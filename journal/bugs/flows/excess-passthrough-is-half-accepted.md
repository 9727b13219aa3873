# An excess passthrough connection was half accepted

**Found by** three model testers. Above the cap, clients saw their message and their FIN acknowledged, and were reset up to 1.5 s later. No server had the message.

**Cause.** TCP acknowledged while the connection waited for its permit and its server.

**Fix.** `HybridTcp` sets a new passthrough connection's segments aside, up to a window's worth, and takes them in once a server has accepted. Only suppressing acknowledgements would not do, since a gap or an upload hands the connection to the kernel.

**Cost.** A client whose wait outlasts its retransmission timer sends its first segment again.

**Tests.** `test_an_excess_connection_is_reset_with_nothing_acknowledged` in `tests/faults/test_passthrough_bytes.py`.
