// seawall ledger lost and resolve-all. `api` is the path of /v1/ledger at a gateway.
#pragma once

#include <set>

#include "cli/context.hpp"

namespace seawall::cli {

void show_lost(Context& context, const std::string& api);

/// `stopped` are gateways out of reach that the operator knows to have ended. `services` are those that the
/// file is of, or none.
/// `apis` are those of all gateways that can use the ledger. The first does the work.
void resolve_all(Context& context, const std::vector<std::string>& apis, const std::string& outcome,
                 const Path& file, const std::set<std::string>& stopped,
                 const std::set<std::string>& services);

}  // namespace seawall::cli
