// Which of the requests that hold a named key in its several scopes the operator means.
#pragma once

#include "ledger/resolve/key_search.hpp"
#include "ledger/resolve/key_view.hpp"

namespace seawall::ledger {

/// Of the scopes in which a request may hold the key, in the order in which a repeat is judged by them.
using Views = std::vector<KeyView>;

/// Leaves out other services' requests with an equal key, if the named service has one of its own.
Views without_strangers(const NamedKey& named, const Views& views);

/// Why one of the views may be of another account's or service's request, and what to add. Or empty.
std::string why_may_be_anothers(const NamedKey& named, const Views& views);

/// Adds to the first view's description what the settings and the other views say of a retry.
http::Response with_context(const http::Response& state, const NamedKey& named, const Views& views,
                            const Claimant& claimant);

}  // namespace seawall::ledger
