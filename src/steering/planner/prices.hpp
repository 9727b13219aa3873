// What the planner minimises. The unit is the share of clean requests that miss their deadline.
// journal/decisions/steering/steering-search.md says how the numbers were found.
#pragma once

#include <algorithm>

#include "steering/planner/situation.hpp"
#include "steering/planner/traffic.hpp"

namespace seawall::steering {

/// The share of requests that miss their second when a share of packets is lost, as measured with the
/// kernel's TCP. It hides light loss, and collapses at about a half.
template <class Share>
constexpr Share missed_share(Share loss) {
  const Share passed = 1 - loss;
  const Share late = 0.2F * loss * passed * passed + 0.75F * loss * loss * loss;
  return late / (late + passed * passed * passed);
}

constexpr float missed_share_at(double utilisation) {
  return missed_share(static_cast<float>(1 - 1 / std::max(1.0, utilisation)));
}

/// Close to missed_share(), but it keeps a slope to the end. A search that saw no gain from relieving a
/// hopeless site a little would never find the way to relieve it fully.
inline Floods cost_of_loss(Floods loss) {
  return __builtin_elementwise_min(loss * (0.1F + loss * (0.2F + loss * 2.6F)), 0.55F + 0.45F * loss);
}

/// For a baseline, much harm at one site costs more than the same spread over many. It is the sign of a
/// catchment that is too large for any site, which later plans could only pass around.
inline Floods cost_of_harm(Goal goal, Floods harm) {
  return goal == Goal::shape ? harm * (1 + 10 * harm) : harm;
}

// These three are for all clients together, and each sender pays its share.
constexpr float kNoRouteCost = 2;
constexpr float kMovingCost = 0.002F;

/// A baseline stays for good, so it pays for distance, and most for the longest paths.
constexpr double cost_of_distance(Goal goal, double km) {
  const double thousands = km / 1000;
  return goal == Goal::shape ? 0.016 * thousands + 0.06 * std::max(0.0, thousands - 8) : 0;
}

/// For one link that has not changed lately, at a change penalty of 1. The greater the trouble, the greater
/// the errors in forecasts of it, and the more a change must promise.
constexpr double cost_of_change(Goal goal, double trouble) {
  return goal == Goal::shape ? 0.00005 : std::clamp(0.002 * trouble, 0.00004, 0.0002);
}

/// The least that a plan must save, at a change penalty of 1.
constexpr double kLeastGain = 0.001;

}  // namespace seawall::steering
