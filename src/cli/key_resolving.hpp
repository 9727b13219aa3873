// seawall ledger lost and resolve-all. `api` is the path of /v1/ledger at a gateway.
#pragma once

#include <set>

#include "cli/context.hpp"
#include "cli/outcome_list.hpp"

namespace seawall::cli {

void show_lost(Context& context, const std::string& api, bool as_csv);

/// `stopped` are gateways out of reach that the operator knows to have ended.
void resolve_all(Context& context, const std::string& api, std::vector<ListedOutcome> outcomes,
                 const std::set<std::string>& stopped);

}  // namespace seawall::cli
