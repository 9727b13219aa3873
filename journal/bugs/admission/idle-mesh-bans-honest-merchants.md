# An idle mesh banned honest merchants

**Found by** a model tester. A batch that touched `max_rps` was banned for five minutes, and a pool that met `max_in_flight` was limited to 2 SYNs a second. In the lab, a client was limited for retrying after a power cut. That case is not shown to be fixed: in one rerun each, short of CPU, neither the release nor the fix logged such a limit.

**Cause.** Every refusal of a heavy source counted against it, and so did the handshakes that the gateway forced by closing connections.

**Fix.** A refusal counts only if the gateway has permits, more is asked than they allow, and no limit of the request's own service or route caused it. Ignored refusals count only if most of the source's recent refusals do. A connection that a refusal closes is taken off its source's handshakes. There is one exception: shedding for want of CPU counts during a flood of one service, which is kept out of the demand and could otherwise never be banned.

At first an excused source also earned history, and so crowded others out at `max_rps`. `Services.OneMayHaveARateOfItsOwnAndSharesItFairly` caught that.

**Cost.** A bot that only hammers one service's limit is refused, but not banned.

**Tests.** The first two in `tests/faults/test_idle_mesh.py`.
