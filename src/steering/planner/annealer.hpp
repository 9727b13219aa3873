#pragma once

#include "steering/planner/trial.hpp"

namespace seawall::steering {

/// Searches the free levers by simulated annealing. Leaves the trial at the best that it found, and returns
/// how much cost that saves. The effort is counted in work and not in time, so the result is the same
/// everywhere.
double anneal(Trial& trial, const Situation& situation);

/// Sets the trial to those levers, and takes back the changes that do not pay there. Returns the cost saved.
double prune(Trial& trial, const Situation& situation, const Levers& levers);

}  // namespace seawall::steering
