#pragma once

#include "ledger/gateway_end.hpp"
#include "ledger/ledger.hpp"

namespace seawall::ledger {

/// GET /v1/ledger/key and POST /v1/ledger/resolve, at a gateway: only gateways can turn a key into its hash.
void add_key_api(node::Node& node, GatewayEnd& gateway, EncodeAnswer encode_answer, ReadStatus read_status,
                 ReadRequestId read_request_id, IsWithheld is_withheld);

}  // namespace seawall::ledger
