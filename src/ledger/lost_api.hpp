#pragma once

#include "ledger/gateway_end.hpp"

namespace seawall::ledger {

/// GET /v1/ledger/lost and POST /v1/ledger/resolve-all, at a gateway: only gateways can read a claim's note.
void add_lost_api(node::Node& node, GatewayEnd& gateway);

}  // namespace seawall::ledger
