// The copies that a site or a controller holds for gateway/unread_copies.hpp. A gateway gets its own back.
// One that replaces another at its origin gets the other's too, since no sibling may be left to speak of it.
#pragma once

namespace seawall::node {
class Node;
}

namespace seawall::admission {

void hold_unread_records(node::Node& node);

}  // namespace seawall::admission
