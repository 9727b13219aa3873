// Claims a request's key in each scope where an earlier attempt may be (config/key_scope.hpp).
#pragma once

#include "ledger/claim/claim.hpp"

namespace seawall::ledger {

/// As Claimant::claim(), with one decision for all of them.
void claim_in_all_scopes(Claimant& claimant, const KeyedRequest& request,
                         std::function<void(Decision)> on_decision);

}  // namespace seawall::ledger
