// Every node's part in the cap: it records the gateways' stakes, and tells each what the others hold.
// Sites and controllers also hold copies for gateway/unread_copies.hpp.
#pragma once

namespace seawall::node {
class Node;
}

namespace seawall::admission {

void add_notary(node::Node& node);

}  // namespace seawall::admission
