# Running the fault tests on the kernel's TCP

**Problem.** The tests' clients send small requests on a clean wire, so their connections stay on the fast path. Real ones move to
the kernel after a loss or a large answer, and the same promises must hold there.

| Option | Result |
| --- | --- |
| The rig's router sets CWR on clients' data with nftables, since the fast path leaves that flag to the kernel | Linux 7.3 loaded the rule and did not carry out the write: 11 packets matched and none was changed. Every test passed, on the fast path. We tried no other way to rewrite packets |
| A setting in mesh.toml | Not built. It would be an option that no operator needs |
| `SEAWALL_KERNEL_TCP`: a shard hands a connection over whenever it reads from it | Chosen. 5 of 5 clients have a kernel socket. It costs one branch a read |

A connection at rest still returns to the fast path, so a long test also crosses between the two. One whose client never sends stays on the fast path.

**Lesson.** A switch that does nothing looks like a pass. `tests/faults/test_rig.py` now checks each switch's effect.
