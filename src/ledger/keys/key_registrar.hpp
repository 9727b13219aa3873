// The leading controller's part in key_use.hpp: it enters the uses that gateways report, unless they conflict
// with the record, and takes out those whose keys have expired.
#pragma once

#include <map>
#include <vector>

#include "base/time.hpp"
#include "ledger/keys/key_use.hpp"
#include "ledger/membership/placement.hpp"

namespace seawall::ledger {

/// The uses that the gateways report. Those of one that doubts its secret count only by force, or if there is
/// no key that it could miss.
std::vector<KeyUse> key_uses_in(const Healths& healths, const Roster& roster, bool force = false);

class Registrar {
 public:
  /// What the record should become. `reported` has each gateway's uses. Call it several times a second while
  /// leading. Keys age only while the ledger runs, so entries do too.
  KeyRecord review(const KeyRecord& record, const std::vector<KeyUse>& reported, Duration retention,
                   bool ledger_runs, Instant now);

  /// The record as it would be a retention later. Throws InputError if all of it is still in use.
  static KeyRecord force(const KeyRecord& record, const std::vector<KeyUse>& reported);

 private:
  std::map<std::string, Duration> unrecorded_;  ///< By use: what has yet to be added to its unused_s.
  Instant reviewed_;
};

}  // namespace seawall::ledger
