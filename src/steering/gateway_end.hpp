// Steering at a gateway, which only passes word between the machines of a site (site/siblings.hpp), and tells
// the leader which of them it reaches (controller/hearsay.hpp).
#pragma once

#include "node/node.hpp"

namespace seawall::steering {

void add_sibling_board(node::Node& gateway);

}  // namespace seawall::steering
