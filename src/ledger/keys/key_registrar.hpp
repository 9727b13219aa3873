// The leading controller's part in key_use.hpp: it enters the uses that gateways report, unless they conflict
// with the record, and takes out those whose keys have expired.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/time.hpp"
#include "ledger/keys/key_use.hpp"
#include "ledger/membership/placement.hpp"

namespace seawall::ledger {

/// The uses that the gateways report. Those of one that doubts its secret count only by force, or if there is
/// no key that it could miss.
std::vector<KeyUse> key_uses_in(const Healths& healths, const Roster& roster, bool force = false);

std::set<std::uint64_t> marked_uses_in(const Healths& healths);

class Registrar {
 public:
  /// What the record should become. `reported` has each gateway's uses. Call it several times a second while
  /// leading. Keys age only while the ledger runs, so entries do too. Those in `marked` stay at any age.
  KeyRecord review(const KeyRecord& record, const std::vector<KeyUse>& reported, Duration retention,
                   bool ledger_runs, Instant now, const std::set<std::uint64_t>& marked = {});

  struct Forced {
    KeyRecord record;
    std::set<std::string> given_up;  ///< By describe_hosts().
  };
  /// Strikes the uses that have ended and make gateways refuse requests. If there are none, it strikes those
  /// that only stand in the way of a later edit. With `service`, it strikes that one's alone. Throws
  /// InputError if there is nothing to strike, or if the operator must choose.
  static Forced force(const KeyRecord& record, const std::vector<KeyUse>& reported,
                      const std::string& service = "");

 private:
  void age_together(KeyRecord& record, Duration step);

  std::map<std::uint64_t, Duration>
      unrecorded_;  ///< By a use's digest: what has yet to be added to its unused_s.
  Instant reviewed_;
};

}  // namespace seawall::ledger
