// Answers a repeat of a keyed request with what the ledger kept of its first answer. That is searched for the
// present addresses, and decoded if the repeat does not accept its coding.
#pragma once

#include "proxy/http/request.hpp"
#include "proxy/request/incoming_request.hpp"
#include "proxy/request/outcome.hpp"
#include "proxy/request/reply.hpp"

namespace seawall::proxy {

/// Reads the rest of the request first. A trouble has a refusal only if nothing has been sent.
Task<std::optional<Trouble>> replay(Context& context, const Hider& hider, const Sender& sender, Fiber& fiber,
                                    IncomingRequest& request, Reply& reply, const std::string& stored_bytes,
                                    Outcome& outcome);

}  // namespace seawall::proxy
