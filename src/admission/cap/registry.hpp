// Every node's part in the cap: it records the gateways' reservations, and tells each what the others hold.
// It is a witness to their leases. Sites and controllers also hold unread_records.hpp.
#pragma once

#include <memory>

namespace seawall::node {
class Node;
}

namespace seawall::admission {

class Witness;

std::shared_ptr<Witness> add_registry(node::Node& node);

}  // namespace seawall::admission
