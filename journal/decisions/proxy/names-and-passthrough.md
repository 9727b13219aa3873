# Several names, and passthrough

An operator with an API, a shop, an SFTP drop and an ISO 8583 link could put only the first behind Seawall: one address and port meant one
HTTP/1.1 service. The aim was to add the rest without touching what sites do or what a request costs. No option below was built twice; the
choices were made by reading, and the numbers are from the tests.

## A name is a service

Names could have been routes inside one service. But the things that must not leak between names (ticket keys, `client_ca`, idempotency keys, pools, limits,
health) were all kept by service already. So services now share an endpoint, and the only new state is a map from name to service. An endpoint whose one
service has no `hosts` has no map, and a request there pays for a few null checks.

Two things had assumed that an endpoint names one service. Sites set their doors service by service, so the last in the file would have decided for all;
the gateway now closes a service only when all at its endpoint are down, and the others take detours. And `seawall init` took a service that
vanished to have been renamed to whichever had its address, and would have refused the removal of any name.

## Choosing the TLS context

The usual way is `SSL_set_SSL_CTX` in a callback. It swaps the certificate, and leaves the verify mode, the groups and the ticket callbacks of the first
context. Each of those would have to be copied, now and whenever one is added, and a forgotten one lets in a client without a certificate.
Instead a throwaway session reads the hello and stops in its callback, and the same bytes are then given to a fresh session of the right context. That costs a second
`SSL_new` on shared endpoints only, which was not measured. A parser of our own would have had to reassemble records, which OpenSSL does already.

`Host` is checked after the request has been rewritten, not before. An absolute target replaces `Host`, and `Connection: Host` can remove it, so an earlier check
would judge another name than the application sees.

## A passthrough connection is one long request

A separate cap on connections would have needed shared counters, a queue and a notion of fairness. A request in flight has all three: it holds a place that is counted over all
shards, and a source must leave more places free the more it holds. So a connection asks for a ticket, spends the permit when the application accepts, and keeps the place.
Admission needed no new rule.

That exposed an old fault. Places are counted by a service's position in the file, so after a reload that reorders services they counted against another one. For a request that
lasts 50 ms nobody would see it; a bank's link lasts for weeks. Places now follow their service.

Evictions are ignored. They pick the sources that hold many connections and seldom use one again, and by that measure a bank with eight links is the worst client that a gateway has.

Every end that the gateway causes is a reset. A FIN at an idle timeout or a drain would be kinder, but where a protocol ends a file by closing, it would pass a cut as whole.

A socket's state is `CLOSE` after a reset, and also after both ends have closed in order with bytes still unread. So the state is believed only for an end that we have not closed towards.
Without looking at it at all, a client that resets while its application reads nothing would hold its place until the idle timeout.

## Servers that speak first

A bare ACK may be forged, so it opens nothing until the client has answered a probe, and the first probe left after 200 ms. Trusting the ACK for these services would let a guessed cookie
open a connection at an application. The probe now leaves at the next tick instead. In the deployment test, a client that only listens had sshd's greeting 40 and 60 ms after it was started, in two runs.

## Host names

Asio's resolver has one thread, so another origin's name that does not resolve here would delay this origin's, and the loop's destructor would wait for it. Each look-up has a thread of its own instead.
A new answer goes through the path of a reload, which rebuilds pools and hiding together, so no application is used before its address is hidden. A reload used to
forget which applications were sick. With DNS it can happen every 5 s, so health now carries over.
