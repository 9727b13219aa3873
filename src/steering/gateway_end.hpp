// Steering at a gateway, which only passes word between the machines of a site. See site/siblings.hpp.
#pragma once

#include "node/node.hpp"

namespace seawall::steering {

void add_sibling_board(node::Node& gateway);

}  // namespace seawall::steering
