// The controller daemon: the rule log, the planner and the operator's API, on a replicated store.
#pragma once

#include "node/node.hpp"
#include "store/member.hpp"

namespace seawall::controller {

/// Runs until it is told to stop.
void run(const node::Directories& directories, store::Force force);

}  // namespace seawall::controller
