// Finds out whether a server skips a request body that its handler has left unread, as RFC 9112, 9.3, asks.
// One that does not takes the body for the next request, so that a client gets an answer that is not its own.
//
// The trial is three OPTIONS requests on one connection:
//  1. One whose body comes late, and would spoil any request behind it.
//  2. One without a body. It must get the same status, so either the server or the handler took that body.
//  3. One with two different lengths. Only a server that finds the ends of bodies itself says 400 to it, so
//     a handler that happens to read the first body cannot pass the trial for a server that does not.
#pragma once

#include "proxy/checks/check_connection.hpp"

namespace seawall::proxy {

enum class TrialResult : std::uint8_t { passed, unanswered, closes, keeps_body, ignores_length };

/// Its name in metrics.
std::string_view to_string(TrialResult result);
/// What the server did, to follow "it".
std::string_view explain(TrialResult result);

/// `fields` go with each request. Leaves the connection closed.
Task<TrialResult> try_unread_body(CheckConnection& connection, std::vector<Field> fields);

}  // namespace seawall::proxy
