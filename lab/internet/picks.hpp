// Which nodes an event's target means. Runs and models share this, so one seed hits the same nodes in both.
#pragma once

#include <functional>
#include <vector>

#include "base/random.hpp"
#include "lab/internet/topology.hpp"

namespace seawall::internet {

/// What the picks of one event draw from. `number` is its place in the scenario.
Random random_for_event(std::uint64_t seed, size_t number);

/// Indexes among the nodes of the target's kind. `score` ranks them for `busiest` and `hottest`.
std::vector<int> pick_nodes(const scenario::Target& target, const scenario::Scenario& scenario,
                            const Topology& topology, int leader,
                            const std::function<double(int index)>& score, Random& random);

}  // namespace seawall::internet
