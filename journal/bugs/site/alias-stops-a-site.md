# An interface's alias in Latin-1 kept a site from starting

**Found by** a model tester: the site exited with a JSON parser's error.

**Cause.** A start now [checks its interfaces](../filter/reload-filters-wrong-interface.md), and `ip -json` prints aliases byte for byte.

**Fix.** Bytes other than printable ASCII become spaces before the listing is parsed. The names that `mesh.toml` takes have none.

**Test.** `Preflight.TakesAnInterfaceWhoseAliasIsNotUtf8`.
