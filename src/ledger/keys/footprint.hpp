// A key that is stored under a certificate's names cannot be found without them. So a request that wins such
// a key also leaves a footprint before it is sent. That is named by its key and content alone, and
// leads to its claim.
#pragma once

#include "ledger/attempt.hpp"
#include "ledger/request.hpp"

namespace seawall::ledger {

class Claimant;

bool leads_to(const Attempt& footprint, const Key& key);

/// Verdict::proceed unless the request may have run under a certificate whose names it lacks.
using OnFootprints = std::function<void(Verdict)>;

enum class Whose : std::uint8_t { anyones, former_names };

/// Both call back once, from a later call. The request has claimed `keys`, that of its present scope first.
/// The caller gives the footprint to that claim.
Attempt leave_footprint(Claimant& claimant, const KeyedRequest& request, std::vector<Key> keys,
                        OnFootprints on_verdict);
void seek_footprint(Claimant& claimant, Whose whose, const KeyedRequest& request, std::vector<Key> keys,
                    OnFootprints on_verdict);

}  // namespace seawall::ledger
