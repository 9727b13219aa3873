// The planner's own search, told the true routes and the true senders. It shows what ignorance costs. It is
// no upper bound: it waits for the same alarms, pays the same prices and searches no longer.
#pragma once

#include "lab/internet/links.hpp"
#include "lab/internet/policy.hpp"
#include "steering/planner/situation.hpp"

namespace seawall::model {

/// The last two arguments are by network.
steering::Proposal propose_knowing_all(const steering::Situation& situation,
                                       const internet::Topology& topology, const internet::Policy& policy,
                                       const std::vector<internet::Rate>& rates,
                                       const std::vector<double>& client_shares);

}  // namespace seawall::model
