// One round of planning: a pure function of the situation, which takes a good part of a second on six
// threads.
#pragma once

#include <span>

#include "steering/planner/worlds.hpp"

namespace seawall::steering {

/// Guesses six sets of worlds from the evidence, drafts a plan in each, and refines the best draft in all.
Proposal propose(const Situation& situation);

/// Searches every free action for the set that does best across the worlds, and proposes it if the gain is
/// clear.
Proposal search(std::span<const Worlds> worlds, const Situation& situation);

/// What would become of the present load if some links were set so, and the rest planned afresh if `replan`.
/// `resized` is the layout with the capacities that sites would then have, if those change.
struct Prospect {
  Forecast before;
  Forecast after;
};
Prospect look_ahead(Situation situation, const std::vector<LinkAction>& changes, bool replan,
                    const std::shared_ptr<const Layout>& resized = nullptr);

}  // namespace seawall::steering
