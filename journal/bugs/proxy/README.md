# The gateway's proxy: bugs

Most of these came from real servers' habits, such as leaving a body unread, or from a drain, a reload or a detour that met a request half-way.

- [A request that was detoured to a dead host got 502, though it never ran](502-for-a-detour-that-never-ran.md)
- [One client filled the ledger's disk through the access log](access-log-fills-the-ledgers-disk.md)
- [A stalled access log hung every client of a gateway](access-log-stops-a-gateway.md)
- [Streams were read out of order under count_on_ack](acknowledged-streams-reordered.md)
- [Behind aiohttp, a request hung after another's body was left unread](aiohttp-hangs-after-unread-body.md)
- [A cut upload loses its key if its TLS server is slow to read](alert-waits-behind-unread-body.md)
- [An HTTP/2 application's PINGs and confirmations went unheard](applications-pings-and-early-hints.md)
- [A batch of HTTP/2 requests is taken for a flood of empty frames](batch-is-taken-for-a-flood-of-frames.md)
- [A large cancelled upload gets later payments on its connection refused](blocked-upload-misses-its-cancellation.md)
- [Large br responses that were fetched together were cut](br-windows-grow-together.md)
- [A large keyed gRPC call ran twice if its client broke off behind a message](broken-off-call-ran-twice.md)
- [A keyed gRPC call stays running after its server has lost power](call-outlives-its-servers-power.md)
- [A gRPC call that was cancelled before the server's metadata ran on](calls-were-not-cancelled-before-metadata.md)
- [A broken-off upload looked whole to a Node application, and its retry ran again](cancel-looked-like-the-end-of-a-body.md)
- [Cancelled keyed streams blocked their HTTP/2 connection](cancelled-keyed-streams-blocked-their-connection.md)
- [A cancelled upload gets later payments on its connection refused](cancelled-upload-keeps-its-turn.md)
- [Checks kept a name that the application no longer accepted](checks-keep-a-refused-name.md)
- [Some fields that name a client's address could be forged](client-address-in-other-fields.md)
- [A key ran twice if the server's HTTP/2 window was closed](closed-window-frees-a-key.md)
- [Lines of JSON that a crash had cut were stored as a whole answer](cut-json-lines-look-whole.md)
- [The application's complaint about a cut upload was stored](cut-upload-error-stored.md)
- [A broken-off batch was paid twice at a Python server with TLS](cut-upload-looks-whole-over-tls.md)
- [A cut upload's retry was acknowledged, and never arrived](cut-upload-replayed-as-accepted.md)
- [A payment loses its response if its client's network dies](dead-client-loses-its-stored-answer.md)
- [A client whose deadlines pass in a restart's hold is taken for a flooder](deadlines-in-a-hold-look-like-a-flood.md)
- [A payment ran after its client had been told 503](declined-detour-runs-later.md)
- [A detour went by one gateway's description](detour-trusts-one-gateway.md)
- [A distant detour gets the requests behind it refused](distance-is-taken-for-a-full-cap.md)
- [A failure of DNS stopped the service, and a deleted name did not](dns-failure-and-denial-look-alike.md)
- [A failure of DNS could still pass for a denial](dns-failure-taken-for-denial.md)
- [A clean stop cut a slow export that had no length](drain-cuts-an-answer-without-a-length.md)
- [A clean stop cut detoured uploads, and downloads that their application paced](drain-cuts-guests-and-exports.md)
- [A drain cut the answer of a payment that ran](drain-cuts-slow-reader.md)
- [Uploads were sent to a draining origin, which cut them](draining-host-cuts-new-guests.md)
- [An origin that drained took no guests](draining-origin-takes-no-guests.md)
- [An HTTP/2 application that accepted early lost the end of the body](early-acceptance-over-http2-lost-the-body.md)
- [curl stops sending an upload that the application accepts early](early-acceptance-stops-curl.md)
- [An early answer was lost if the upload went on for 10 s](early-answer-lost-after-10-s.md)
- [A short request was overtaken if its server sent the response's head first](early-head-passes-the-turn.md)
- [An application that sends early hints was taken for sick](early-hints-fail-the-health-check.md)
- [One event stream held a drain, and a slow upload lost its answer](event-stream-holds-drain.md)
- [Excess streams waited 10 s](excess-streams-wait.md)
- [The gateway's `Expect` broke applications that had worked](expect-breaks-applications.md)
- [Payments became lost outcomes long after a standby had taken over](failover-strands-payments.md)
- [`Transfer_Encoding` smuggled requests into eventlet](framing-with-an-underscore.md)
- [A stopped worker hung its clients, and `status` was content](frozen-worker.md)
- [A gateway stood still while its host changed links or namespaces](gateway-waits-for-the-network-lock.md)
- [A payment was sent again after a GOAWAY, and charged twice](goaway-was-believed.md)
- [Every gRPC error was taken for a success](grpc-errors-taken-for-success.md)
- [A detoured answer was cut after 5 s of silence if its client had half-closed](half-close-cuts-a-detoured-answer.md)
- [A keyed gRPC call without a client is cancelled at 1 MiB, and counts as answered](half-done-call-counts-as-answered.md)
- [One shard's half line hid another's request from `trace`](half-line-hides-the-next.md)
- [One source could hold memory in unfinished heads, and behind gaps](heads-and-gaps-hold-memory.md)
- [The health check's search for a `Host` shut working origins](health-check-loses-its-host.md)
- [An application that forces HTTPS always passed its health check](health-check-redirected-to-https.md)
- [Health checks silenced a gateway](health-checks-silence-a-gateway.md)
- [A slow compressed answer got 504, but only on a detour](held-answer-times-out-on-a-detour.md)
- [A restart reset a busy HTTP/2 connection](hold-blocked-the-streams-it-waited-for.md)
- [A `Host` in square brackets got past `client_ca`](host-in-brackets.md)
- [A half-closed link, or a client that read nothing, held a restart for 11 minutes](idle-clients-hold-up-restart.md)
- [A burst crossed the idle close of an HTTP/2 server that sends no GOAWAY](idle-close-without-goaway.md)
- [Java 17 fails its open requests when a gateway drains](java-fails-requests-at-a-goaway.md)
- [A keyed gRPC call is cancelled 75 s after its client gives up](keyed-call-is-cancelled-behind-its-client.md)
- [A killed worker's clients read end-of-file](killed-worker-ends-in-order.md)
- [WebSockets and links whose clients were behind, or out of hearing, were reset](lagging-links-taken-for-idle.md)
- [Refusals took 9 s when servers lost power](late-refusal-when-servers-are-off.md)
- [One slow upload kept a stopping gateway from serving anybody else](late-upload-shuts-a-stopping-gateway.md)
- [Idle connections piled up at an HTTP/2 application until it took no more](lingering-connections-piled-up.md)
- [A head that was too long for Jetty got 503](long-head-at-jetty-invites-retries.md)
- [One address makes others late with long replays](long-replays-are-free.md)
- [Any local user could fill a daemon's memory](loopback-bodies-fill-memory.md)
- [An upload that was read whole and declined ran twice](lost-ping-frees-an-uploads-key.md)
- [A payment lost its response after 100 interim responses](many-interim-responses.md)
- [With over 50 services, bots aborted a gateway](many-services-crash-gateways.md)
- [A gRPC client whose calls passed their deadlines was closed as a flood](missed-deadlines-look-like-a-flood.md)
- [A payment is refused behind a short body that moves](moving-short-body-counts-as-still.md)
- [A long JSON batch that ended in a newline was paid twice](newline-is-all-that-is-held-back.md)
- [Open connections followed their name to another service](open-connection-goes-to-other-service.md)
- [Open connections kept a renamed service's old name](open-connection-keeps-old-name.md)
- [A flood with an empty key was never slowed, and no rule could refuse it](own-answers-pass-rules-and-counts.md)
- [A client that read nothing was sometimes kept 13 s too long](own-buffer-taken-for-progress.md)
- [An operator's own proxy sent a payment twice](own-proxy-repeats-a-payment.md)
- [A closed socket still delivered its payment](paid-twice-from-closed-socket.md)
- [A gateway that woke from a long pause dropped receipts that lay in its sockets](pause-drops-receipts-in-sockets.md)
- [After one refusal, an HTTP/2 connection's requests waited for its download](payment-behind-a-refusal-waited-for-a-download.md)
- [The gateway's PINGs made grpc-java hang up on a payment](pings-make-grpc-java-hang-up.md)
- [One quiet gRPC subscription made a restart refuse every payment for 74 s](quiet-subscription-stalls-a-restart.md)
- [A gateway was ready before its first health check](ready-before-the-first-health-check.md)
- [A gateway whose payments application was dead counted as ready](ready-with-payments-dead.md)
- [.NET, HAProxy and Go 1.19 could not pay over HTTP/2](real-clients-got-compression-errors.md)
- [A name that only redirects hid a dead application](redirect-hides-sickness.md)
- [A refused detour got no second try](refused-detour-gets-no-second-try.md)
- [A refused WebSocket's connection was reused for payments](refused-websocket-connection-reused.md)
- [A rejected gRPC upload was taken for a flood](rejected-upload-taken-for-a-flood.md)
- [One client's rejected uploads made others' payments lost outcomes at Jetty](rejected-uploads-strand-payments-at-jetty.md)
- [A reload with many TLS servers reset every connection](reload-freezes-gateway.md)
- [A reload of nginx got uploads refused over HTTP/2](reload-refuses-uploads.md)
- [A reload sent payments to a server that was known to be sick](reload-revives-sick-application.md)
- [A reload of nginx stranded payments](reload-strands-payments.md)
- [Renaming a passthrough service resets its connections](rename-resets-passthrough-links.md)
- [A request runs behind a refusal that its client never read](request-behind-an-unread-refusal.md)
- [A passthrough reset overtook acknowledged bytes](reset-overtakes-acknowledged-bytes.md)
- [A restart among slow payments refused clients for 11 minutes, and then cut payments](restart-among-slow-payments.md)
- [A restart cut overlapping exports, although another gateway had room](restart-cut-overlapping-exports.md)
- [A restart or a drain cut keyed requests whose responses looked endless](restart-cuts-keyed-streams.md)
- [Two habits of servers that cost answers](servers-habits.md)
- [Two servers' endings cannot be told from a crash](servers-that-give-no-reason.md)
- [Some HTTP/2 servers strand payments when they stop](servers-that-stop-without-a-word.md)
- [Tomcat took an upload in short chunks for a flood](short-chunks-look-like-a-flood.md)
- [A sick server got payments, and its errors were stored](sick-server-gets-payments.md)
- [A host that woke after the retention ran acknowledged payments again](sleeping-host-runs-old-detours.md)
- [One slow client kept a stopping gateway shut for 11 minutes](slow-client-holds-last-stage.md)
- [Payments on a long detour were refused as over an idle cap](slow-detour-taken-for-a-shortage.md)
- [A connection that was opened during a stall slowed every payment on it](slow-handshake-slowed-every-payment.md)
- [A unary gRPC call was overtaken by the next one](slow-unary-call-is-overtaken.md)
- [A slow upload was taken for a silent controller](slow-upload-taken-for-silence.md)
- [One address could fill a worker with small bodies](small-bodies-fill-memory.md)
- [Small departures from the manual's HTTP](small-http-departures.md)
- [A space before a colon in a response lost a receipt](space-before-a-colon.md)
- [A stalled disk froze a gateway](stalled-disk-freezes-gateway.md)
- [An upload that stalled beside a stream was kept](stalled-upload-beside-stream.md)
- [A handler that acted on the start of a cut upload ran again](start-of-a-cut-upload-ran-twice.md)
- [A status over 599 from an HTTP/2 application crashed the shard](status-over-599-crashed-a-shard.md)
- [An upload that the application reads steadily gets 504](steadily-read-upload-times-out.md)
- [Stopping a gateway dropped a body that its application had accepted](stop-drops-accepted-bodies.md)
- [A stopping gateway dropped WebSocket messages that it had acknowledged](stop-drops-websocket-messages.md)
- [A stranger inherited another client's NTLM login](stranger-inherits-a-login.md)
- [One client got another's answer after a HEAD or a 204](stray-body-answers-next-client.md)
- [A stream overtook an upload](stream-overtakes-upload.md)
- [A success was stored though its server then failed without the body](success-before-a-failing-reset.md)
- [A client read a success, and the application lacked the body](success-left-before-its-body.md)
- [A session ticket held up a newcomer's refusal for 12 s](ticket-holds-up-the-first-answer.md)
- [One address shuts out new clients with DATA frames of one byte](tiny-data-frames-are-free.md)
- [A gRPC upload ran again after its token expired half way](token-expires-amid-an-upload.md)
- [Trailers behind a stated length were dropped over HTTP/2](trailers-behind-a-length.md)
- [A reload took out a server that has a process for each connection](trial-pins-a-servers-processes.md)
- [Behind a proxy, an unread body spoiled another route's payment](unread-body-behind-a-proxy-spoils-other-routes.md)
- [At Tomcat, one client's unread body stranded another's payment](unread-body-closes-tomcats-window.md)
- [An answer that left a 200 KB body unread was not stored](unread-body-loses-its-answer.md)
- [An unread body ran as further requests, past the rules, the ledger and the cap](unread-body-runs-as-requests.md)
- [A body that a handler left unread spoiled another client's payment](unread-body-spoils-the-next-request.md)
- [An upgrade from 0.4.0 waited for other origins' names](upgrade-waits-for-other-origins-names.md)
- [Uploads that got 204 used up the gateway's ports](uploads-use-up-ports.md)
- [Passthrough dropped urgent bytes](urgent-byte-is-dropped.md)
- [Servers that close without saying so stranded payments](uwsgi-strands-payments.md)
- [A few waiting uploads froze their whole HTTP/2 connection](waiting-uploads-froze-their-connection.md)
- [A worker that waited for its log's reader was killed](waiting-worker-is-killed.md)
- [A WebSocket drops acknowledged messages when their sender has closed](websocket-drops-acknowledged-messages.md)
- [WebSockets that came and went used up the gateway's ports](websockets-use-up-ports.md)
- [An upload that was wholly sent was overtaken](whole-upload-was-overtaken.md)
- [A sick application counts as healthy behind a wildcard certificate](wildcard-hides-sickness.md)
- [A keyed event stream that was withheld midway fell silent](withheld-stream-falls-silent.md)
