#include "ledger/record.hpp"

#include <algorithm>

namespace seawall::ledger {
namespace {

// A release is remembered so that a late copy of its claim does not block the key again. Forgetting one is
// safe.
constexpr int kMaxReleases = 16;

bool is_released(const Attempt& attempt) {
  return attempt.state() == RELEASED;
}

}  // namespace

Attempt* merge_attempt(Record& record, const Attempt& attempt) {
  auto& attempts = *record.mutable_attempts();
  for (Attempt& known : attempts) {
    if (!same_attempt(known, attempt)) continue;
    if (known.state() >= attempt.state()) return nullptr;
    known = attempt;
    return &known;
  }
  if (is_released(attempt)) {
    const Attempt* leading = leading_attempt(record);
    if (leading != nullptr && leading->state() >= DONE) return nullptr;
    if (std::ranges::count_if(attempts, is_released) >= kMaxReleases) {
      attempts.erase(std::ranges::find_if(attempts, is_released));
    }
  }
  return &(*attempts.Add() = attempt);
}

const Attempt* leading_attempt(const Record& record) {
  const Attempt* leading = nullptr;
  for (const Attempt& attempt : record.attempts()) {
    if (holds_key(attempt) && (leading == nullptr || attempt.state() > leading->state())) leading = &attempt;
  }
  return leading;
}

}  // namespace seawall::ledger
