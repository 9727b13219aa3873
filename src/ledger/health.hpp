#pragma once

#include "ledger/voter/voter.hpp"

namespace seawall::ledger {

/// What a voter tells the controllers of itself.
inline Health health_of(const Voter::Status& voter, std::uint64_t wish, bool is_stopping = false) {
  Health health;
  health.set_run(voter.run);
  health.set_willing(!voter.full && !is_stopping);
  health.set_is_stopping(!voter.full && is_stopping);
  health.mutable_runs()->Assign(voter.runs.begin(), voter.runs.end());
  health.set_import_failed(voter.import_failed);
  health.set_holds_keys(voter.holds_keys);
  health.set_wish(wish);
  health.set_ledger(voter.ledger);
  for (const TermNumber complete : voter.complete) health.add_complete(complete.value);
  health.set_whole_ranges(encode_ranges(voter.ranges & ~voter.lacking_answers));
  return health;
}

}  // namespace seawall::ledger
