// From the names of sites to those of their machines, and the gateways that can be asked.
#pragma once

#include "cli/context.hpp"

namespace seawall::cli {

/// The entries for all the sites' machines, in the answer to GET /v1/status.
std::vector<http::Json> machines_in(const http::Json& mesh);

/// The machines of a site that are up. Any other name, or "SITE/MACHINE", stands for that one node. Throws
/// Error if the whole site is down.
std::vector<std::string> live_machines_of(Context& context, const std::string& name);

/// The API paths of those that are up. Throws Error if none is.
std::vector<std::string> live_gateways(Context& context);

}  // namespace seawall::cli
