# Status is calm while a passthrough server hangs up on everyone

**Found by** a model tester. 323 of 323 connections were closed with no byte in reply.

**Cause.** `Passthrough::serve` counts a connection as answered once its server accepts it.

**Fix.** A connection is counted when its server first replies, or an end closes. It has failed if the server closes first without a byte, unless its client has been silent for a second.

**Cost.** A server that hangs up on a scanner's bytes counts as failing, and so does one that never replies and closes first.

**Test.** `test_status_is_not_calm_while_a_passthrough_server_hangs_up_on_everyone`.
