// One round of planning: a pure function of the situation, which takes a good part of a second on two
// threads.
#pragma once

#include "steering/planner/worlds.hpp"

namespace seawall::steering {

/// Guesses the worlds from the evidence, searches them, and checks the result against fresh guesses.
Proposal propose(const Situation& situation);

/// Searches every free lever for the set that does best across the worlds, and proposes it if the gain is
/// clear.
Proposal search(const Worlds& worlds, const Situation& situation);

/// What would become of the present load if some links were set so, and the rest planned afresh if `replan`.
struct Prospect {
  Forecast before;
  Forecast after;
};
Prospect look_ahead(Situation situation, const std::vector<Pull>& pulls, bool replan);

}  // namespace seawall::steering
