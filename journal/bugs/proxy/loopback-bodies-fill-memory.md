# Any local user could fill a daemon's memory

**Found by** a model tester. Thirty unfinished GETs with 60 MiB bodies, on the read-only port, took a gateway from 44 to 1,846 MB.

**Cause.** The server read a body before anything asked whether the call takes one, or whether the caller may write.

**Fix.** A body on a GET, or from a caller who may not write, is refused from the head. Writers' bodies are charged to their
`Allowance` as they arrive, since a writer's 512 connections could do the same. Charging the declared length was rejected: a chunked body declares none.

**Cost.** A GET with a body gets 400. A writer with over 180 MiB under way gets 429.

**Tests.** tests/faults/test_api_bounds.py: `the_read_only_port_holds_no_body`, `a_writers_unfinished_bodies_take_bounded_memory`.
