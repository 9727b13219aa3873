// The operator's calls under /v1/steering. docs/reference/openapi.yaml lists them.
#pragma once

#include "steering/controller/leader.hpp"

namespace seawall::steering {

/// `find_leader` returns null while this controller does not lead.
void add_routes(Services& services, std::function<Leader*()> find_leader);

}  // namespace seawall::steering
