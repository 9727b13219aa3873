// The lab's internet in the product's terms. Sites and links keep their indexes.
#pragma once

#include "lab/internet/flowspec.hpp"
#include "steering/atlas.hpp"
#include "steering/layout.hpp"
#include "steering/upstream/filter.hpp"

namespace seawall::model {

inline internet::Announcement to_announcement(steering::ExportAction action) {
  return action == steering::ExportAction::withdraw ? std::nullopt
                                                    : internet::Announcement(static_cast<int>(action));
}

inline steering::ExportAction to_action(internet::Announcement announcement) {
  return announcement ? static_cast<steering::ExportAction>(*announcement) : steering::ExportAction::withdraw;
}

inline internet::FlowspecRules to_rules(const steering::UpstreamFilter& filter) {
  return {filter.drop_junk, filter.known_clients, filter.rest_bps};
}

/// What the operator would write in mesh.toml, at full size and without addresses. Every transit takes
/// that many Flowspec rules, and the planner is not told which of them enforce any.
std::vector<config::Site> configured_sites(const internet::Topology& topology,
                                           std::uint32_t flowspec_rules = 0);

/// What the product makes of the two public files.
steering::Atlas public_atlas(const internet::Topology& topology, const scenario::Scenario& scenario);

}  // namespace seawall::model
