// A key that is stored under a certificate's names cannot be found without them. So a request that wins such
// a key also leaves a footprint, which is named by its key, host and content alone, before it is sent.
#pragma once

#include "ledger/attempt.hpp"
#include "ledger/request.hpp"

namespace seawall::ledger {

class Claimant;

/// Whether it has so many digits that two clients would not both choose it, as a UUID has.
bool looks_random(std::string_view key);

/// Verdict::proceed unless the request may have run under a certificate whose names it lacks.
using OnFootprints = std::function<void(Verdict)>;

/// Both call back once, from a later call. The caller gives the footprint to the request's claim.
Attempt leave_footprint(Claimant& claimant, const KeyedRequest& request, OnFootprints on_verdict);
void seek_footprint(Claimant& claimant, const KeyedRequest& request, OnFootprints on_verdict);

}  // namespace seawall::ledger
