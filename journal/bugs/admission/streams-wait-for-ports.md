# Streams waited for ports that would not come free

**Found by** `test_streams_leave_ports_for_payments`, once [all limits had lines](../../decisions/admission/one-table-of-limits.md).

**Cause.** A request that found no port waited 1.5 s for its refusal, although only requests that last use the ports up.

**Fix.** Without a limit of the service's own, only a partner waits for a port or a descriptor.

**Cost.** None.
