#pragma once

#include "ledger/gateway_end.hpp"
#include "ledger/ledger.hpp"

namespace seawall::ledger {

/// The calls on many keys, below /v1/ledger at a gateway: only gateways can read a claim's note.
///
///   GET  lost          lists the lost outcomes, each with an id
///   POST resolve-all   gives `ids` an `outcome`, and those in `answers` an answer; with `dry_run`, it only
///                      checks their form
void add_lost_api(node::Node& node, GatewayEnd& gateway, EncodeAnswer encode_answer);

}  // namespace seawall::ledger
