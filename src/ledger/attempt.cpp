#include "ledger/attempt.hpp"

#include "ledger/storage/store.hpp"

namespace seawall::ledger {
namespace {

// A release is remembered so that a late copy of its claim does not block the key again. Forgetting one is
// safe.
constexpr int kMaxReleases = 8;
constexpr int kMaxRepeats = 8;

// Only an owner's release displaces another, or voters would hand forgotten ones to each other for ever.
bool make_room(Attempts& attempts, const Attempt& attempt, Via via) {
  const bool is_release = attempt.state == State::released;
  const Attempt* leading = leading_attempt(attempts);
  if (is_release && leading != nullptr && !leading->is_open()) return false;
  const bool crowded = (is_release || via == Via::owner) &&
                       std::ranges::count(attempts, State::released, &Attempt::state) >= kMaxReleases;
  if (!crowded && attempts.size() < storage::kMaxGroup) return true;
  auto* oldest = std::ranges::find(attempts, State::released, &Attempt::state);
  if (oldest == attempts.end()) oldest = std::ranges::find(attempts, State::freed, &Attempt::state);
  if (oldest == attempts.end() || (!attempt.holds_key() && via == Via::log)) return false;
  attempts.erase(oldest);
  return true;
}

}  // namespace

Attempt* merge_attempt(Attempts& attempts, const Attempt& attempt, Via via) {
  for (Attempt& known : attempts) {
    if (!known.is_same(attempt)) continue;
    const bool rises = attempt.state > known.state;
    if (!rises && attempt.stamp <= known.stamp) return nullptr;
    known.stamp = std::max(known.stamp, attempt.stamp);
    if (rises) {
      known.state = attempt.state;
      known.time_s = attempt.time_s;
    }
    return &known;
  }
  if (!make_room(attempts, attempt, via)) return nullptr;
  Attempt& added = attempts.emplace_back(attempt);
  added.blob = storage::kNoBlob;
  added.request = Request::update;
  return &added;
}

const Attempt* leading_attempt(const Attempts& attempts) {
  const Attempt* leading = nullptr;
  for (const Attempt& attempt : attempts) {
    if (attempt.holds_key() && (leading == nullptr || attempt.state > leading->state)) leading = &attempt;
  }
  return leading;
}

bool reuses_key(const Attempt& later, const Attempt& outcome, Duration between, Duration retention) {
  return later.holds_key() && !later.is_supplied() && !later.is_same(outcome) && outcome.holds_key() &&
         !outcome.is_open() && between >= retention;
}

Attempt successor_of(const Attempts& attempts) {
  Attempt next = *leading_attempt(attempts);
  while (std::ranges::any_of(attempts, [&](const Attempt& known) { return known.is_same(next); }))
    next.number += kSuccessorStep;
  return next;
}

std::optional<OriginId> origin_for_repeat(const Attempts& attempts) {
  const Attempt* leading = leading_attempt(attempts);
  if (leading == nullptr || !leading->is_open() || leading->origin == OriginId()) return std::nullopt;
  const auto is_elsewhere = [&](const Attempt& one) {
    return one.is_open() && one.origin != leading->origin;
  };
  if (std::ranges::any_of(attempts, is_elsewhere) ||
      std::ranges::count_if(attempts, &Attempt::is_open) > kMaxRepeats)
    return std::nullopt;
  return leading->origin;
}

}  // namespace seawall::ledger
