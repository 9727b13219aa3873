#pragma once

#include "ledger/gateway_end.hpp"

namespace seawall::ledger {

/// The calls on many keys, below /v1/ledger at a gateway: only gateways can hash a key or read a claim's
/// note.
///
///   GET  lost          lists the lost outcomes
///   POST identify      finds the keys that the rows of an export mean
///   POST checked       records what an export has shown of the lost outcomes that it does not name
///   POST resolve-all   resolves them
void add_lost_api(node::Node& node, GatewayEnd& gateway);

}  // namespace seawall::ledger
