// Answers a repeat of a keyed request with what the ledger kept of its first answer.
#pragma once

#include "proxy/worker/reply.hpp"

namespace seawall::proxy {

/// Reads the rest of the request first. After a trouble, nothing has been sent.
Task<std::optional<Trouble>> replay(Context& context, IncomingRequest& request, Reply& reply,
                                    const std::string& stored_bytes);

}  // namespace seawall::proxy
