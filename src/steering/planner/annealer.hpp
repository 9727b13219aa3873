#pragma once

#include "steering/planner/trial.hpp"

namespace seawall::steering {

// Both leave the trial at the best actions that they found, and return how much cost that saves. The effort
// is counted in Trial::work() and not in time, so the result is the same everywhere. They may spend half as
// much again.

/// Searches the free actions by simulated annealing.
double anneal(Trial& trial, const Situation& situation, double effort);

/// Takes the best of the drafts, without the changes that do not pay here, and searches near it.
double refine(Trial& trial, const Situation& situation, std::span<const ExportActions> drafts, double effort);

}  // namespace seawall::steering
