// What is known of one key is a set of attempts. Copies of it merge in any order, to the same result.
#pragma once

#include "ledger/ledger.pb.h"

namespace seawall::ledger {

inline bool same_attempt(const Attempt& a, const Attempt& b) {
  return a.number() == b.number() && a.owner_run() == b.owner_run();
}

inline bool holds_key(const Attempt& attempt) {
  return attempt.state() != RELEASED && attempt.state() != FREED;
}

/// Returns the record's copy of the attempt if that changed, and otherwise null.
Attempt* merge_attempt(Record& record, const Attempt& attempt);

/// The attempt that decides what a repeat is told: the furthest on, of those not released. Null if the key is
/// free.
const Attempt* leading_attempt(const Record& record);

}  // namespace seawall::ledger
