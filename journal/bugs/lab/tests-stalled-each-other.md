# Tests stalled each other, and the emulator crashed its guest

**Found by** a study of why whole runs failed now and then, each time in another test.

**Causes.** A site that starts holds a core for 0.6 s while the kernel zeroes its filter's array. Unit tests, and fault tests that mostly sleep, ran on any core, so they met those stalls and made them. Load generators shared two cores with their mesh. QEMU with a thread for each processor let Linux run a breakpoint that it had already patched away, in 2 of 300 boots.

**Fix.** Every test has cores of its own: one if it reads no clock and starts little, and otherwise two. `rig/cores.py` finds the tests that use a generator by reading what their code names, and gives them cores that the mesh may not use. QEMU runs in one thread, and its kernel is fetched during set-up.

**Cost.** No bound changed, but a mesh that shared two cores with its load now has them to itself, so those tests are easier. A test on one core meets fewer races, and some of those have three gateways or eight clients. A second reader named both.

**Wrong guess.** Two cores for every test were estimated at 50 minutes, so about 660 light fault tests got one. In a trial on single cores, 663 of 664 passed. The other had a race in its set-up, by reading.

**Also.** One upgrade test killed its gateways before their new journal had a commit, and now waits for it. That race was found by reading.
