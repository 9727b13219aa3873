// What the planner minimises. The unit is the share of clean requests that miss their deadline.
// journal/steering-search.md says how the numbers were found.
#pragma once

#include <algorithm>

#include "steering/planner/situation.hpp"

namespace seawall::steering {

/// The share of requests that miss their second when a share of packets is lost, as measured with the
/// kernel's TCP. It hides light loss, and collapses at about a half.
constexpr float missed_share(float loss) {
  const float passed = 1 - loss;
  const float late = 0.2F * loss * passed * passed + 0.75F * loss * loss * loss;
  return late / (late + passed * passed * passed);
}

constexpr float missed_share_at(double utilisation) {
  return missed_share(static_cast<float>(1 - 1 / std::max(1.0, utilisation)));
}

/// Close to missed_share(), but it never levels off. A search that saw no gain from relieving a hopeless site
/// a little would give that site up.
constexpr float cost_of_loss(float loss) {
  return std::min(loss * (0.15F + loss * (0.3F + loss * 2)), 0.3F + loss);
}

/// Links and filters count as full at this share of their capacity.
constexpr float kHeadroom = 0.95F;

// These three are for all clients together, and each sender pays its share.
constexpr float kNoRouteCost = 2;

constexpr float cost_of_moving(Goal goal) {
  return goal == Goal::shape ? 0.005F : 0.002F;
}

/// A posture stays for good, so it pays far more for distance, and most for the longest paths.
constexpr double cost_of_distance(Goal goal, double km) {
  const double thousands = km / 1000;
  return goal == Goal::shape ? 0.006 * thousands + 0.02 * std::max(0.0, thousands - 8) : 0.001 * thousands;
}

/// For one link that has not changed lately, at a reluctance of 1.
constexpr double cost_of_change(Goal goal) {
  return goal == Goal::shape ? 0.0001 : 0.00007;
}

/// The least that a plan must save, at a reluctance of 1.
constexpr double kLeastGain = 0.001;

}  // namespace seawall::steering
