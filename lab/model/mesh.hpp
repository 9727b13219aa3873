// The lab's internet in the product's terms. Sites and links keep their indexes.
#pragma once

#include "lab/internet/policy.hpp"
#include "steering/atlas.hpp"
#include "steering/layout.hpp"

namespace seawall::model {

inline internet::Announcement to_announcement(steering::Lever lever) {
  return lever == steering::Lever::withdraw ? std::nullopt : internet::Announcement(static_cast<int>(lever));
}

inline steering::Lever to_lever(internet::Announcement announcement) {
  return announcement ? static_cast<steering::Lever>(*announcement) : steering::Lever::withdraw;
}

/// What the operator would write in mesh.toml, at full size and without addresses.
std::vector<config::Site> configured_sites(const internet::Topology& topology);

/// What the product makes of the two public files.
steering::Atlas public_atlas(const internet::Topology& topology, const scenario::Scenario& scenario);

}  // namespace seawall::model
