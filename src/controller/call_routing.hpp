#pragma once

#include "node/node.hpp"
#include "store/store.hpp"

namespace seawall::controller {

/// Lets any controller take any call. /v1/nodes/NAME/PATH goes to that node, status, history and pages are
/// answered here, and everything else goes to the leader.
void route_calls(node::Node& node, store::Store& store);

}  // namespace seawall::controller
