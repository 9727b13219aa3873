# The gateway's proxy: bugs

Most of these came from real servers' habits, such as leaving a body unread, or from a drain, a reload or a detour that met a request half-way.

- [A request that was detoured to a dead host got 502, though it never ran](502-for-a-detour-that-never-ran.md)
- [A stalled access log hung every client of a gateway](access-log-stops-a-gateway.md)
- [Streams were read out of order under count_on_ack](acknowledged-streams-reordered.md)
- [Behind aiohttp, a request hung after another's body was left unread](aiohttp-hangs-after-unread-body.md)
- [Some fields that name a client's address could be forged](client-address-in-other-fields.md)
- [The application's complaint about a cut upload was stored](cut-upload-error-stored.md)
- [A cut upload's retry was acknowledged, and never arrived](cut-upload-replayed-as-accepted.md)
- [A payment ran after its client had been told 503](declined-detour-runs-later.md)
- [A detour went by one gateway's description](detour-trusts-one-gateway.md)
- [A clean stop cut a slow export that had no length](drain-cuts-an-answer-without-a-length.md)
- [A clean stop cut detoured uploads, and downloads that their application paced](drain-cuts-guests-and-exports.md)
- [A drain cut the answer of a payment that ran](drain-cuts-slow-reader.md)
- [Uploads were sent to a draining origin, which cut them](draining-host-cuts-new-guests.md)
- [An origin that drained took no guests](draining-origin-takes-no-guests.md)
- [An early answer was lost if the upload went on for 10 s](early-answer-lost-after-10-s.md)
- [An application that sends early hints was taken for sick](early-hints-fail-the-health-check.md)
- [One event stream held a drain, and a slow upload lost its answer](event-stream-holds-drain.md)
- [Excess streams waited 10 s](excess-streams-wait.md)
- [The gateway's `Expect` broke applications that had worked](expect-breaks-applications.md)
- [A stopped worker hung its clients, and `status` was content](frozen-worker.md)
- [A gateway stood still while its host changed links or namespaces](gateway-waits-for-the-network-lock.md)
- [A detoured answer was cut after 5 s of silence if its client had half-closed](half-close-cuts-a-detoured-answer.md)
- [The health check's search for a `Host` shut working origins](health-check-loses-its-host.md)
- [An application that forces HTTPS always passed its health check](health-check-redirected-to-https.md)
- [A slow compressed answer got 504, but only on a detour](held-answer-times-out-on-a-detour.md)
- [A killed worker's clients read end-of-file](killed-worker-ends-in-order.md)
- [Refusals took 9 s when servers lost power](late-refusal-when-servers-are-off.md)
- [Any local user could fill a daemon's memory](loopback-bodies-fill-memory.md)
- [With over 50 services, bots aborted a gateway](many-services-crash-gateways.md)
- [Open connections followed their name to another service](open-connection-goes-to-other-service.md)
- [Open connections kept a renamed service's old name](open-connection-keeps-old-name.md)
- [A client that read nothing was sometimes kept 13 s too long](own-buffer-taken-for-progress.md)
- [A closed socket still delivered its payment](paid-twice-from-closed-socket.md)
- [A gateway was ready before its first health check](ready-before-the-first-health-check.md)
- [A gateway whose payments application was dead counted as ready](ready-with-payments-dead.md)
- [A name that only redirects hid a dead application](redirect-hides-sickness.md)
- [A refused detour got no second try](refused-detour-gets-no-second-try.md)
- [A refused WebSocket's connection was reused for payments](refused-websocket-connection-reused.md)
- [A reload with many TLS servers reset every connection](reload-freezes-gateway.md)
- [A reload sent payments to a server that was known to be sick](reload-revives-sick-application.md)
- [A request runs behind a refusal that its client never read](request-behind-an-unread-refusal.md)
- [Two habits of servers that cost answers](servers-habits.md)
- [A host that woke after the retention ran acknowledged payments again](sleeping-host-runs-old-detours.md)
- [One slow client kept a stopping gateway shut for 11 minutes](slow-client-holds-last-stage.md)
- [A slow upload was taken for a silent controller](slow-upload-taken-for-silence.md)
- [One address could fill a worker with small bodies](small-bodies-fill-memory.md)
- [Small departures from the manual's HTTP](small-http-departures.md)
- [A stalled disk froze a gateway](stalled-disk-freezes-gateway.md)
- [An upload that stalled beside a stream was kept](stalled-upload-beside-stream.md)
- [One client got another's answer after a HEAD or a 204](stray-body-answers-next-client.md)
- [A stream overtook an upload](stream-overtakes-upload.md)
- [A session ticket held up a newcomer's refusal for 12 s](ticket-holds-up-the-first-answer.md)
- [A reload took out a server that has a process for each connection](trial-pins-a-servers-processes.md)
- [An answer that left a 200 KB body unread was not stored](unread-body-loses-its-answer.md)
- [A body that a handler left unread spoiled another client's payment](unread-body-spoils-the-next-request.md) (superseded)
- [Uploads that got 204 used up the gateway's ports](uploads-use-up-ports.md)
- [Servers that close without saying so stranded payments](uwsgi-strands-payments.md)
- [A worker that waited for its log's reader was killed](waiting-worker-is-killed.md)
- [A sick application counts as healthy behind a wildcard certificate](wildcard-hides-sickness.md)
