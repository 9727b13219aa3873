// Turns an UpstreamFilter into Flowspec rules (RFC 8955 and RFC 8956).
//
// No rule that drops can match a clean packet. So a router that installs only some of them, or applies them
// in another order than the RFC's, still cannot cut a service off.
#pragma once

#include "announce/upstream_filter.hpp"
#include "config/mesh_config.hpp"

namespace seawall::announce {

struct Range {
  std::uint16_t first = 0;
  std::uint16_t last = 0;
};
using Ranges = std::vector<Range>;  ///< Ascending. An empty list matches anything.

/// Such as "0..79, 81, 83..65535".
std::string to_string(const Ranges& ranges);

struct FlowRule {
  Prefix destination;
  std::optional<Prefix> source;
  Ranges protocols;
  Ranges ports;  ///< At the destination.
  Ranges icmp_types;
  Ranges icmp_codes;
  bool only_fragments = false;
  std::optional<float> bytes_per_s = 0;  ///< 0 drops all that matches, and none passes it all.
};

/// How many rules each part of an UpstreamFilter takes. The defaults are those of one prefix and port.
struct RuleCounts {
  int junk = 5;
  int known_client = 1;
  int rest = 1;

  bool operator==(const RuleCounts&) const = default;
};

RuleCounts count_rules(const config::MeshConfig& mesh);

/// The most rules for one of a site's neighbours: its own limit, or its part of what a site can send in all.
int rule_budget(const config::Site& site, const config::Neighbour& neighbour);

/// These drop what can never be clean.
std::vector<FlowRule> junk_rules(const config::MeshConfig& mesh);

/// As much of the filter as the neighbour's budget allows. The last known clients are the first to go.
std::vector<FlowRule> flow_rules(const config::MeshConfig& mesh, const config::Site& site,
                                 const config::Neighbour& neighbour, const UpstreamFilter& filter);

}  // namespace seawall::announce
