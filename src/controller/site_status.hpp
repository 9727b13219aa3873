// A site's entry in GET /v1/status.
#pragma once

#include "config/mesh_config.hpp"
#include "http/api.hpp"

namespace seawall::controller {

/// Takes each machine's own entry. A site that is its one machine has that entry. Any other lists them under
/// "machines", and has their sum in the same fields for load, sessions, rules and what is lacking.
http::Json describe_site(const config::Site& site, std::vector<http::Json> machines);

}  // namespace seawall::controller
