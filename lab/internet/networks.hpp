// The graph of networks: where each is, and who buys from whom. It has no clients or sites yet.
#pragma once

#include "lab/internet/topology.hpp"

namespace seawall::internet {

std::vector<Network> generate_networks(size_t count, std::uint64_t seed);
/// From a real AS graph, with made-up places. Throws InputError if it is empty.
std::vector<Network> networks_from(const std::vector<asmap::AsLink>& links, std::uint64_t seed);

}  // namespace seawall::internet
