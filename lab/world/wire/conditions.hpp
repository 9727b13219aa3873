// The state of the internet that packets meet. The world publishes a new one ten times a second, and the
// wire's threads read it without locks.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>

#include "lab/internet/policy.hpp"
#include "lab/world/flood/forge.hpp"
#include "lab/world/neighbours/flow_filter.hpp"

namespace seawall::lab::world {

/// One attack's packets of one family on one link.
struct FloodStream {
  std::shared_ptr<const Forge> forge;
  Family family = internet::kIpv4;
  double pps =
      0;  ///< What the link would let through. The lab makes no packet only for a full link to drop it.
  std::vector<internet::AttackSource> sources;
  internet::Weighted picks;  ///< Indexes into `sources`.
};

struct LinkCondition {
  double pass = 1;  ///< The share of packets, clean or not, that get through to the site.
  std::vector<FloodStream> flood;
  SharedFlowRoutes flows;  ///< Packets meet these before the link.
  double policer_pass = 1;
};

struct BackhaulPath {
  Duration delay{};
  double pass = 1;
};

/// By sender, then by receiver.
using Backhaul = std::vector<std::vector<BackhaulPath>>;

using Flows = absl::flat_hash_set<packet::Flow>;

/// By family, then by network.
using Routes = std::array<std::vector<internet::Route>, internet::kFamilyCount>;

struct Conditions {
  Routes routes;
  std::vector<LinkCondition> links;
  std::shared_ptr<const Backhaul> backhaul;
  std::shared_ptr<const Flows> open_flows;  ///< Of clean clients, lately.
};

}  // namespace seawall::lab::world
