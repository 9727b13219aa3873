# Tests stalled each other, and the emulator crashed its guest

**Found by** a study of why whole runs failed now and then, each time in another test.

**Causes.** A site that starts holds a core for 0.6 s while the kernel zeroes its filter's array. Unit tests, and fault tests that mostly sleep, ran on any core, so they met those stalls and made them. Load generators shared two cores with their mesh. QEMU with a thread for each processor let Linux run a breakpoint that it had already patched away, in 2 of 300 boots.

**Fix.** Every test has cores of its own. `rig/cores.py` finds the tests that use a generator by reading what their code names, and gives them cores that the mesh may not use. QEMU runs in one thread, and its kernel is fetched during set-up.

**Also.** One upgrade test killed its gateways before their new journal had a commit, and now waits for it. That race was found by reading.
