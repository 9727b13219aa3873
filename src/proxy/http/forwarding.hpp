// What a proxy says and unsays in the requests that it passes on.
#pragma once

#include "proxy/http/message.hpp"

namespace seawall::proxy {

/// Whether an application may take the field for the word of a proxy in front of it: the client's address,
/// place, certificate or original URL.
bool describes_client(const Field& field);

/// Replaces the fields that concern the client's hop by those for the next: Via, and the wish for trailers or
/// for a WebSocket. An offer of any other protocol is ignored, as RFC 9110 allows.
void begin_next_hop(Head& request);
/// After begin_next_hop().
bool asks_for_websocket(const Head& request);

/// Whether a server may take every later request on its connection for the same user's, as under NTLM.
bool logs_in_connection(const Head& request);

/// Counts Max-Forwards down. False if the request may go no further.
bool count_hop(Head& request);
Answer answer_at_last_hop(const Head& request);

}  // namespace seawall::proxy
