// The record ages a use from when gateways last took requests under it, but a key's retention starts anew
// whenever it is renewed, answered or resolved. So whoever does that under a use that has ended also renews
// the use's mark. That is a key in the ledger, and expires as the others do. The record keeps a use while it
// has one.
#pragma once

#include <functional>
#include <set>

#include "ledger/attempt.hpp"
#include "ledger/ledger.pb.h"

namespace seawall::ledger {

class Claimant;
class Keyring;

/// For the use with that digest_of().
Attempt mark_of(const Keyring& keyring, std::uint64_t use);

/// Marks each ended use that may have stored one of these attempts. Calls back once, with whether a quorum
/// has all those marks. An age may be too low, so a use is passed over only if it also lacks `known_scope`:
/// a present scope that holds the same requests, or empty.
void mark_ended_uses(Claimant& claimant, const std::vector<Attempt>& attempts, std::string_view known_scope,
                     const std::function<void(bool)>& on_done);

/// Tells the controllers which ageing uses may have a mark.
class MarkWatch {
 public:
  explicit MarkWatch(Claimant& claimant) : claimant_(claimant) {}

  void tick(Duration retention, Instant now);
  void report(Health& health) const;

 private:
  Claimant& claimant_;
  std::set<std::uint64_t> unmarked_;  ///< By a majority's last word.
  size_t awaited_ = 0;
  Instant next_look_;
};

}  // namespace seawall::ledger
