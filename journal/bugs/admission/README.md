# The cap and fair admission: bugs

Two causes recur. A request stopped counting against the cap while an application could still read it, or one source could take all of some resource that had no limit by source.

- [An honest merchant was banned for 409s](ban-for-conflicts.md)
- [A late restart broke the cap if the gateway's disk had been full](cap-after-a-full-disk.md)
- [A late or second restart beside a frozen process broke the cap](cap-after-a-late-restart.md)
- [A partition from the application broke the cap](cap-after-partition.md)
- [A restart while one of several servers was frozen broke the cap](cap-after-restart-with-a-frozen-server.md)
- [One stopped nginx worker broke the cap](cap-behind-nginx.md)
- [Closed sockets' requests arrived on top of the cap](cap-from-closed-sockets.md)
- [Event streams that their clients had closed kept their places for an hour](closed-streams-keep-places.md)
- [A crash beside a server that is off shrank the cap](crash-beside-a-server-that-is-off.md)
- [A gateway asks for clients before its shards know that the application is healthy](door-opens-before-the-shards-know.md)
- [Downloads of xz and bzip2 files held up every payment](downloads-hold-up-payments.md)
- [Eviction reset a small merchant's uploads and answers](eviction-resets-honest-transfers.md)
- [An idle origin refused a merchant's documents](finished-uploads-count-as-slow.md)
- [A full disk drew four warnings a second](full-disk-and-unconfirmed.md)
- [A gateway past its peak answered nobody](gateway-collapses-past-its-peak.md)
- [Idle bots shut clean clients out](idle-bots-and-a-rise.md)
- [`max_in_flight` did not hold](max-in-flight-exceeded.md)
- [A merchant that never retried was banned when the mesh was full](merchant-banned-when-full.md)
- [Excess newcomers get 503 and not a reset (lessened, still open)](newcomers-refused-after-the-handshake.md)
- [After a crash, one long-poll kept the permits of every request that was cut off](one-orphan-keeps-every-permit.md)
- [A flood past one service's limit shut out the others](one-services-flood-shuts-the-door.md)
- [One address could fill a gateway's host with unread answers](one-source-fills-socket-buffers.md)
- [One address shut out every body over 32 KiB](one-source-takes-all-body-memory.md)
- [Closed connections took every flow entry](one-source-takes-all-flows.md)
- [One address took every socket](one-source-takes-all-sockets.md)
- [One address took every WebSocket](one-source-takes-all-websockets.md)
- [One address's slow uploads had others refused](one-source-uploads-hold-the-cap.md)
- [A partner was evicted first](partner-evicted-first.md)
- [A gateway that had been paused refused newcomers for 5 s](pause-shuts-the-door.md)
- [After an outage, full cores leave the cap unused and make refusals late (open)](recovery-on-full-cores.md)
- [Renaming an origin while adding a gateway passed its cap](renamed-origin-passes-its-cap.md)
- [Replacing a gateway doubled the cap](replaced-gateway-doubles-cap.md)
- [A shared address was refused by a gateway with sockets to spare (lessened, still open)](shared-address-refused-near-the-limit.md)
- [A slow route can be refused below 1/(1+T) of the cap (open beside another service)](slow-route-refused-early.md)
- [Stuck handlers, or long-polls by POST, took every permit](stuck-handlers-keep-permits.md)
- [A merchant's unread downloads got its payments refused](unread-downloads-refuse-payments.md)
