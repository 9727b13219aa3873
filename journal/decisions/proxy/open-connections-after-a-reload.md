# Open connections after a reload

One rule: a connection stays only if a new one could be what it is. `Connection::review()` applies it, and carries out evictions too.

| Setting | An open connection |
| --- | --- |
| A service's name, address or port | Follows the service with the same address and port, and the same name or that `former_name`. Otherwise it lapses |
| TLS on or off, `client_ca` removed | Lapses |
| `client_ca` added or changed | Is verified again, and cut if that fails |
| The service's own certificate | Stays: its client has accepted the old one |
| Applications, their TLS, key settings | Hold from the next request that is read whole |
| Timeouts, hidden addresses, the access log, `partners`, `max_connections` | Hold at once |

A *lapsed* connection takes no new request, and the one at the application gets its answer. A *cut* one is reset at once.

Closing every connection at a rename would have been simpler, but a request that crosses the close gets no answer, and there are a million of them.

A cut does not destroy the connection's task. It resets the socket and makes the stream fail, so the exchange does what it does after a client's own reset:
it hears the application out and stores the answer. Destroying it would have left a running payment's key in doubt.

Streams from an application that was taken out are not ended. Operators take a server out in order to let it finish.

A detour's host does not verify the client's certificate, since it has only the subject. A revocation holds for a client once the gateway that it is connected to has reloaded.
