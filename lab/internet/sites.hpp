// Where the mesh's sites are, how large each is, and which networks it connects to.
#pragma once

#include "lab/internet/topology.hpp"

namespace seawall::internet {

/// Gives a graph of networks its sites, and their links to it.
void add_sites(Topology& topology, const scenario::Scenario& scenario);

}  // namespace seawall::internet
