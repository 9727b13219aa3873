# Commands, status and alerts: bugs

A command, a check or an alert said that all was well when it was not, or accepted a config that could not run.

- [An `undrain` ran a second time, after a later `drain`](abandoned-call-runs-late.md)
- [A full disk lost the access log's lines in silence](access-log-loses-lines-in-silence.md)
- [A critical alert after a moment's refusals, and "no room" for one greedy address](alarms-without-an-outage.md)
- [One controller's death blinds every alert, and fires a false one](alerts-die-with-one-controller.md)
- [The alerts missed a controller that was cut off, and were slow to tell of a hold](alerts-miss-a-cut-off-controller.md)
- [No critical alert when every site is dead, disks are full, or a gateway has no sockets](alerts-miss-outages.md)
- [The API closed without an answer on bad input](api-closes-without-a-word.md)
- [A JSON body within the limit froze a daemon](big-json-freezes-daemon.md)
- [Status is calm while a passthrough server hangs up on everyone](calm-while-a-passthrough-server-hangs-up.md)
- [Status is calm while a passthrough server answers nobody](calm-while-a-passthrough-server-is-silent.md)
- [Status is calm while a rule stops every payment](calm-while-a-rule-stops-every-payment.md)
- [Status is calm while the provider drops long packets](calm-while-an-uplink-drops-long-packets.md)
- [Status says calm while the backhaul drops long packets](calm-while-long-packets-are-dropped.md)
- [Status said calm while nobody could connect](calm-while-nobody-can-connect.md)
- [Status was calm while payments hung beside a busier service](calm-while-one-service-hangs.md)
- [Status said "calm" while a flood filled something before the filter](calm-while-packets-are-lost.md)
- [Status is calm while every payment gets 421](calm-while-payments-are-misdirected.md)
- [Status is calm while every POST without a key hangs](calm-while-posts-without-keys-hang.md)
- [Status says calm while the provider drops every reply](calm-while-replies-are-dropped.md)
- [Status is calm while every response stalls behind its head](calm-while-responses-stall.md)
- [Status is calm with a certificate for another name](calm-with-a-certificate-for-another-name.md)
- [Status was calm after `client_ca` had expired](calm-with-an-expired-client-ca.md)
- [Status said calm while only peers had a route](calm-with-only-peers.md)
- [`check` misjudges some access logs](check-misjudges-logs.md)
- [`check` fails every file on a machine without D-Bus](check-needs-dbus.md)
- [`check` passes, and the gateway cannot start](check-passes-and-start-fails.md)
- [`check` passed a gateway's host that allowed no user namespaces](check-passes-without-user-namespaces.md)
- [After a clock had gone back, an old disk was believed](clock-jump-skips-the-check.md)
- [Customers were reported as bots after a bad deploy](customers-reported-as-bots.md)
- [The dashboard says "Calm", and `status` "open", while clients are refused](dashboard-says-calm.md)
- [A controller that thawed ran a call whose caller had given up](frozen-controller-runs-a-call-late.md)
- [A gateway full of pools reset a third of all requests, and `status` said "open"](full-gateway-raises-no-alert.md)
- [`init` handed out a malformed `ledger.key`](init-copies-a-malformed-key.md)
- [`init` accepted more than a site's filter holds](init-passes-what-no-site-can-run.md)
- [`init` failed on a pipe, and `undo 010` undid version 8](init-reads-a-pipe-twice.md)
- [After an upgrade, init refused the very change that the changelog asks for](init-refuses-its-own-record.md)
- [init asked for a line that it then refused](init-refuses-its-own-remedy.md)
- [`init` made a new `ledger.key` without a word](init-remakes-ledger-key.md)
- [A `limit` rule raised the alert for full origins](limit-rule-pages-for-full-origins.md)
- [Status froze on a gateway whose report was too long](long-report-freezes-status.md)
- [The list of lost outcomes misspelt keys](lost-list-misspells-keys.md)
- [No alert fired for an application whose name had no address](no-alert-for-an-unresolved-application.md)
- [A gateway could not start behind a cloud's public address](no-start-behind-a-nat.md)
- [A gateway stood aside for five minutes after a wrong file was put right](notice-outlasts-a-wrong-file.md)
- [The kernel's killing one child for memory stops the whole node](one-oom-kill-stops-the-node.md)
- [A command reports success although its output is lost](output-lost-with-success.md)
- [A paused shard was killed after 3 s, and not the promised 15](paused-shard-is-killed-early.md)
- [Nothing said that the rest of a prefix would go dark](prefix-goes-dark-unannounced.md)
- [A monitor's probes count as failed TLS handshakes](probes-count-as-failed-handshakes.md)
- [A purge deletes files that are only mounted in its folders](purge-enters-mounts.md)
- [A purge leaves the keys, and leaves the unit enabled](purge-leaves-keys.md)
- [`status --wait` succeeded while every handshake failed](ready-while-handshakes-fail.md)
- [Clients that do not trust the certificate are reported as a bot attack](rejected-certificate-looks-like-bots.md)
- [A gateway that was removed before it was stopped refused requests and stranded keys](removed-gateway-is-cut-off.md)
- [A restart reset every WebSocket and passthrough link beyond the 14,952nd](restart-drops-sockets-past-a-budget.md)
- [`seawall restart` ended a healthy node whose successor could not start](restart-onto-what-cannot-start.md)
- [A gateway's restart went ahead without a leading controller](restart-outlasts-its-leader.md)
- [A restart refused the queued streams of a busy HTTP/2 connection](restart-refuses-queued-streams.md)
- [A restart skipped its check of the profile while the gateway lacked anything](restart-skips-the-profile-check.md)
- [A restart took out a node that served well on a slow or hung disk](restart-waits-for-a-slow-disk.md)
- [A restart that renamed a service reset its connections](restart-with-a-rename-resets.md)
- [After a rebuild with new profiles, restored rules on accounts match nobody](restored-accounts-pass-with-new-profiles.md)
- [Restoring `profiles` made a revoked certificate valid again](restored-profiles-revive-a-certificate.md)
- [`systemctl kill -s USR2` or `-s HUP` ended a daemon's children](signals-to-the-whole-unit.md)
- [A gateway stopped serving when nothing read its log](stalled-log-stops-a-gateway.md)
- [Status asked for half of the gateways when a forced store needed all](status-asks-for-half-of-the-gateways.md)
- [`status` believed a controller that was cut off](status-believes-cut-off-controller.md)
- [systemd killed a long drain](systemd-kills-long-drain.md)
- [`trace` showed another account's payment as an attempt at this one](trace-joins-two-accounts.md)
- [Two runs of `init` at once lost revocations that they reported](two-inits-lose-revocations.md)
- [A test waited for a log line that need not come](vouching-delays-the-orders.md)
- [`status --wait` passed while a change of voters was held back](wait-passes-a-held-back-change.md)
- [`status --wait` passed while the store had no quorum](wait-passes-without-a-quorum.md)
- [A wildcard host fits no certificate that lists its names](wildcard-host-fits-no-certificate.md)
- [A certificate for another domain is accepted for a wildcard host](wrong-certificate-for-a-wildcard.md)
- [Stopping a unit deleted the runtime directory](wrong-unit-darkens-site.md)
