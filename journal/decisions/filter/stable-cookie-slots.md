# `init` gives each gateway a lasting slot in the cookie

Five bits of a SYN cookie name its gateway. Sites numbered the gateways in the order of `mesh.toml`, so removing one moved all after it. A handshake that began before a site's reload, or at a
site that had not reloaded, then failed its check and was dropped. We found this by reading, and `tests/flows/slots_test.cpp` plays it with real sockets.

| Option | Outcome |
| --- | --- |
| Sort by name | Mends reordering only |
| Hash the name, and probe on a clash | Six gateways in 32 slots clash in 39% of meshes, and then a removal moves one again |
| A `slot` key in `mesh.toml` | The operator must know to use it before the first removal |
| Each gateway picks a free slot, and sends it with its keys | Two that start apart can pick the same, which needs a protocol to settle |
| `init` remembers them | Chosen |

Every change of gateways already goes through `init`, which keeps the certificates in the same folder. A profile without the record goes by the order of the file, as before, and the first `init` after
an upgrade takes that order from the profiles that it is about to replace. A freed slot may be given out at once: the cookie is signed with one run's key, so it never reaches the wrong gateway.
