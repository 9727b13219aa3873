# The cap and fair admission: bugs

Two causes recur. A request stopped counting against the cap while an application could still read it, or one source could take all of some resource that had no limit by source.

- [An `allow` rule hid the removal of a ban](allow-rule-hides-a-bans-removal.md)
- [An honest merchant was banned for 409s](ban-for-conflicts.md)
- [Neither removing a ban nor listing a partner ended it](bans-that-could-not-be-lifted.md)
- [The baseline was lost when all gateways restarted](baseline-is-lost-when-all-gateways-restart.md)
- [One address makes others late with thousands of busy WebSockets](busy-connections-make-others-late.md)
- [A late restart broke the cap if the gateway's disk had been full](cap-after-a-full-disk.md)
- [A late or second restart beside a frozen process broke the cap](cap-after-a-late-restart.md)
- [A partition from the application broke the cap](cap-after-partition.md)
- [A restart while one of several servers was frozen broke the cap](cap-after-restart-with-a-frozen-server.md)
- [One stopped nginx worker broke the cap](cap-behind-nginx.md)
- [Closed sockets' requests arrived on top of the cap](cap-from-closed-sockets.md)
- [Changing an origin's gateways forgot a frozen server's backlog](changed-gateways-forget-a-backlog.md)
- [Health checks used up the cap, or came on top of it](checks-and-the-cap.md)
- [Closed orphans held permits for a minute](closed-orphans-hold-permits.md)
- [Event streams that their clients had closed kept their places for an hour](closed-streams-keep-places.md)
- [`max_in_flight` is exceeded when confirmed requests time out](confirmed-request-gives-up-its-place.md)
- [Other nodes' copies of the unread count lagged](copies-of-the-count-lag.md)
- [A crash beside a server that is off shrank the cap](crash-beside-a-server-that-is-off.md)
- [A crash of the heir, or restarts of its witnesses, ended an inheritance](crash-ends-an-inheritance.md)
- [A gateway refused a whole service while its sibling could not hear](deaf-sibling-takes-a-limit-away.md)
- [Detours failed at a stuck host while another was idle](detour-tries-only-a-stuck-host.md)
- [A gateway asks for clients before its shards know that the application is healthy](door-opens-before-the-shards-know.md)
- [Downloads of xz and bzip2 files held up every payment](downloads-hold-up-payments.md)
- [Eviction reset a small merchant's uploads and answers](eviction-resets-honest-transfers.md)
- [Distant nodes kept the bound on unread requests from rising](far-holders-stop-the-bound.md)
- [An idle origin refused a merchant's documents](finished-uploads-count-as-slow.md)
- [`max_rps` and passthrough `max_connections` did not hold for the whole origin](fixed-parts-of-service-limits.md)
- [The cap broke when a gateway forgot a frozen server](forgotten-server-breaks-the-cap.md)
- [A frozen server keeps every place of `max_in_flight` from its replacement](frozen-server-keeps-every-place.md)
- [A full disk drew four warnings a second](full-disk-and-unconfirmed.md)
- [A gateway past its peak answered nobody](gateway-collapses-past-its-peak.md)
- [GETs at several gateways took more than their share of `max_in_flight`](gets-exceed-their-share.md)
- [The cap broke when a frozen server with half-sent requests left DNS](half-sent-requests-leave-with-their-server.md)
- [Handlers that outlived their gateway did not count towards `max_in_flight`](handlers-outlive-their-gateway.md)
- [Idle bots shut clean clients out](idle-bots-and-a-rise.md)
- [An idle mesh banned honest merchants](idle-mesh-bans-honest-merchants.md)
- [Idle services kept a busy one's descriptors](idle-services-hold-descriptors.md)
- [Idle gRPC streams were refused on an idle mesh](idle-stream-counts-as-an-upload.md)
- [Limits that are parts of the cap followed one gateway's own share](limits-follow-the-own-share.md)
- [One address fills a new mesh's cap, and newcomers are refused (open)](lone-source-fills-a-new-mesh.md)
- [A request that waited alone was refused just before its permit came free](lone-waiter-refused-early.md)
- [Long polls at three gateways took all of `max_in_flight`](long-polls-take-every-place.md)
- [Permits stay held while any server is off (open)](margins-beside-a-server-that-is-off.md)
- [`max_in_flight` did not hold](max-in-flight-exceeded.md)
- [A merchant that never retried was banned when the mesh was full](merchant-banned-when-full.md)
- [Listing a banned merchant in `partners` did not lift its ban](new-partner-stays-banned.md)
- [Excess newcomers get 503 and not a reset (lessened, still open)](newcomers-refused-after-the-handshake.md)
- [Detours were refused while gateways reloaded a rename in turn](no-detours-during-a-rename.md)
- [After a crash, one long-poll kept the permits of every request that was cut off](one-orphan-keeps-every-permit.md)
- [A flood past one service's limit shut out the others](one-services-flood-shuts-the-door.md)
- [One address could fill a gateway's host with unread answers](one-source-fills-socket-buffers.md)
- [One address shut out every body over 32 KiB](one-source-takes-all-body-memory.md)
- [Closed connections took every flow entry](one-source-takes-all-flows.md)
- [One address took every socket](one-source-takes-all-sockets.md)
- [One address took every WebSocket](one-source-takes-all-websockets.md)
- [One address's slow uploads had others refused](one-source-uploads-hold-the-cap.md)
- [At the edge of their caps, origins swap requests](origins-swap-requests.md)
- [An orphan whose port was shared held its permits](orphans-with-a-shared-port-hold-permits.md)
- [A node took its own pause for its peers' silence](own-pause-taken-for-silence.md)
- [A long partition freed the permits of a frozen process's requests](partition-beside-a-frozen-process.md)
- [A partner was evicted first](partner-evicted-first.md)
- [A partner was refused at `max_rps` while strangers were served at other gateways](partner-gets-only-an-even-part.md)
- [Partners had no priority at a service's or a route's limit](partners-at-a-services-limit.md)
- [A passthrough service could not use 95% of its cap](passthrough-leaves-cap-unused.md)
- [A gateway that had been paused refused newcomers for 5 s](pause-shuts-the-door.md)
- [After a reboot beside a server that is off, a gateway lent nothing and used 88% of its share](reboot-beside-a-server-that-is-off-wastes-the-share.md)
- [A gateway that rebooted while a server was off never lent its share](rebooted-gateway-never-lends.md)
- [After an outage, full cores leave the cap unused and make refusals late (open)](recovery-on-full-cores.md)
- [A ban that the operator had removed still reset its address](removed-ban-lasts.md)
- [A renamed service can have twice its `max_in_flight`](rename-doubles-max-in-flight.md)
- [During a rename, passthrough connections go to an origin without a server](renamed-links-go-to-a-closed-origin.md)
- [Renaming an origin while adding a gateway passed its cap](renamed-origin-passes-its-cap.md)
- [Replacing a gateway doubled the cap](replaced-gateway-doubles-cap.md)
- [A frozen server got more than its cap after its only gateway was replaced](replaced-lone-gateway.md)
- [Replays shut the door of an idle origin](replays-shut-the-door.md)
- [A site that restarted during an overload reset partners for up to 10 s](restarted-site-forgets-partners.md)
- [Three origins refused a burst that one or two would serve](second-host-refuses-a-short-burst.md)
- [`max_rps` passed twice its value, and `max_in_flight` several times its value](service-limits-are-exceeded.md)
- [A service's limits passed too much, refused too early, and ranked nobody](service-limits-too-high-and-too-low.md)
- [Services that share servers and are renamed together are confused](services-renamed-together-are-confused.md)
- [A shared address was refused by a gateway with sockets to spare (lessened, still open)](shared-address-refused-near-the-limit.md)
- [A removed server keeps every place while another service lists it](shared-server-keeps-every-place.md)
- [Clients that were shed came back as handshakes](shed-clients-come-back-as-handshakes.md)
- [An edit or a short pause let an origin exceed `max_connections`](siblings-links-are-forgotten.md)
- [A server whose handlers hang keeps every place of `max_in_flight`](sick-server-keeps-every-place.md)
- [A slow route can be refused below 1/(1+T) of the cap (open beside another service)](slow-route-refused-early.md)
- [Streams waited for ports that would not come free](streams-wait-for-ports.md)
- [Stuck handlers, or long-polls by POST, took every permit](stuck-handlers-keep-permits.md)
- [A merchant's unread downloads got its payments refused](unread-downloads-refuse-payments.md)
