// seawall ledger lost and resolve-all. `api` is the path of /v1/ledger at a gateway.
#pragma once

#include <set>

#include "cli/context.hpp"

namespace seawall::cli {

void show_lost(Context& context, const std::string& api);

/// What only the operator knows.
struct Assurances {
  std::set<std::string> stopped;   ///< Gateways out of reach that have ended.
  std::set<std::string> services;  ///< Those that the file is of, or none.
  bool has_all_paths = false;      ///< The file covers every path of its services.
};

/// `apis` are those of all gateways that can use the ledger. The first does the work.
void resolve_all(Context& context, const std::vector<std::string>& apis, const std::string& outcome,
                 const Path& file, const Assurances& assurances);

}  // namespace seawall::cli
