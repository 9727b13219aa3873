#pragma once

#include "ledger/front_desk.hpp"
#include "ledger/ledger.hpp"

namespace seawall::ledger {

/// GET /v1/ledger/key and POST /v1/ledger/resolve, at a gateway: only gateways can turn a key into its hash.
void add_key_api(node::Node& node, FrontDesk& desk, EncodeAnswer encode_answer);

}  // namespace seawall::ledger
