// The filter's first stage, run on a packet that is only described: what it decides before any rule.
#pragma once

#include "config/mesh_config.hpp"
#include "filter/verdict.hpp"
#include "rules/reference_matcher.hpp"

namespace seawall::filter {

/// The packet goes to the service that has its port, or else to the first service's address. ICMP is a ping.
Verdict header_verdict(const config::MeshConfig& mesh, const rules::PacketFacts& facts);

}  // namespace seawall::filter
