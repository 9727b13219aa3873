// From what the voters know of a key to what the client is told.
#pragma once

#include "ledger/claim/owner.hpp"
#include "ledger/keys/keyring.hpp"

namespace seawall::ledger {

/// Whether a gateway's run is still going, as far as this node knows.
using IsAlive = std::function<bool(std::uint64_t owner_run)>;

inline bool is_running(const Attempt& attempt, const IsAlive& is_alive) {
  return attempt.state == State::claimed && is_alive(attempt.owner_run);
}

/// The leading attempt. But among claims, one whose owner has ended may never have won, so one that runs
/// leads.
const Attempt* deciding_attempt(const Attempts& attempts, const IsAlive& is_alive);

/// For a request with this key and binding. With Verdict::replay, the finding's answer is decrypted in place.
Verdict judge(Finding& finding, const Key& key, std::string_view binding, const Keyring& keyring,
              const IsAlive& is_alive);

}  // namespace seawall::ledger
