# A WebSocket's control frames waited behind a fragment

**Found by** a model tester. A fragment ended in `1250`, and the ping or Close behind it never arrived.

**Cause.** That word may become an address, so it waits for the next fragment. Its frame's length has left by then, and no control frame can stand within a frame.

**Fix.** A Close ends the text, since no fragment may follow.

**Open** for pings and pongs. The fragments would have to be cut anew, where today every header passes as it came. That was not tried.

**Test.** `test_a_control_frame_passes_between_fragments`, whose case `ping` is expected to fail.
