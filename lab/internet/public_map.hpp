// What the system is told about the internet: the two files that anyone can download, errors included.
#pragma once

#include <string>
#include <vector>

#include "lab/internet/topology.hpp"

namespace seawall::internet {

/// Of the links below the backbones, `error_share` are missing or lead to the wrong network, half and half.
/// asmap::format_relationships() makes the file.
std::vector<asmap::AsLink> public_links(const Topology& topology, double error_share, std::uint64_t seed);

/// The prefix-to-AS file.
std::string public_prefixes(const Topology& topology);

}  // namespace seawall::internet
