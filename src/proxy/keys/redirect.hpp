// Tells the request that follows a stored redirect from a retry. Both have the key of the redirected
// request.
#pragma once

#include "ledger/request.hpp"
#include "proxy/http/message.hpp"
#include "proxy/worker.pb.h"

namespace seawall::proxy {

/// What a request must have to count as following this answer. Nothing if no request can show that.
std::optional<wire::StoredAnswer::Onward> onward_of(const Head& request, const Head& answer);

ledger::Redirect weigh_follower(const wire::StoredAnswer::Onward& onward,
                                const ledger::Destination& destination);

/// All the cookies of a request, as one field would have them.
std::string cookies_of(const Head& request);

}  // namespace seawall::proxy
