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
  // Beside an outcome a claim makes no difference, unless that may yet turn out to be a superseded failure.
  if (is_release && leading != nullptr && !leading->is_open() &&
      !(leading->has_failed() && (via == Via::log || is_superseded(*leading, attempts))))
    return false;
  const bool crowded = (is_release || via == Via::owner) &&
                       std::ranges::count(attempts, State::released, &Attempt::state) >= kMaxReleases;
  if (!crowded && attempts.size() < storage::kMaxGroup) return true;
  auto* oldest = std::ranges::find(attempts, State::released, &Attempt::state);
  if (oldest == attempts.end()) oldest = std::ranges::find(attempts, State::freed, &Attempt::state);
  if (oldest == attempts.end() || (!attempt.holds_key() && via == Via::log)) return false;
  attempts.erase(oldest);
  return true;
}

/// The last leads.
enum class Tier : std::uint8_t { superseded_failure, open, failure, superseded_success, outcome };

Tier tier_of(const Attempt& attempt, const Attempts& attempts, bool has_success) {
  if (attempt.is_open()) return Tier::open;
  if (is_superseded(attempt, attempts))
    return attempt.has_failed() ? Tier::superseded_failure : Tier::superseded_success;
  // Otherwise the state decides, since a copy that came through a voter of 0.5.0 may not show its failure.
  return attempt.has_failed() && has_success ? Tier::failure : Tier::outcome;
}

}  // namespace

bool join_attempt(Attempt& known, const Attempt& copy) {
  const bool rises = copy.state > known.state;
  const bool fails = copy.has_failed() && !known.has_failed() && known.origin != OriginId();
  const bool is_news = rises || fails || copy.stamp > known.stamp;
  known.stamp = std::max(known.stamp, copy.stamp);
  if (rises) {
    known.state = copy.state;
    known.time_s = copy.time_s;
  }
  if (fails) known.set_failed(true);
  return is_news;
}

Attempt* merge_attempt(Attempts& attempts, const Attempt& attempt, Via via) {
  for (Attempt& known : attempts) {
    if (known.is_same(attempt)) return join_attempt(known, attempt) ? &known : nullptr;
  }
  if (!make_room(attempts, attempt, via)) return nullptr;
  Attempt& added = attempts.emplace_back(attempt);
  added.blob = storage::kNoBlob;
  added.request = Request::update;
  return &added;
}

Attempt supersede(const Attempt& attempt) {
  return {.key = attempt.key,
          .owner_run = attempt.owner_run,
          .number = attempt.number + kSupersededStep,
          .state = State::freed};
}

bool is_superseded(const Attempt& attempt, const Attempts& attempts) {
  return std::ranges::any_of(attempts, [&](const Attempt& record) {
    return record.owner_run == attempt.owner_run && record.number == attempt.number + kSupersededStep;
  });
}

const Attempt* leading_attempt(const Attempts& attempts) {
  if (attempts.size() <= 1) return attempts.empty() || !attempts[0].holds_key() ? nullptr : attempts.data();
  const bool has_success = std::ranges::any_of(attempts, [](const Attempt& one) {
    return one.holds_key() && !one.is_open() && !one.has_failed() && !one.is_supplied();
  });
  // Of claims that split the vote, the highest is the one that goes on.
  const auto rank_of = [&](const Attempt& one) {
    return std::tuple(tier_of(one, attempts, has_success), one.state, !one.is_supplied(), one.owner_run,
                      one.number);
  };
  const Attempt* leading = nullptr;
  for (const Attempt& attempt : attempts) {
    if (attempt.holds_key() && (leading == nullptr || rank_of(attempt) > rank_of(*leading)))
      leading = &attempt;
  }
  return leading;
}

const Attempt* open_original(const Attempt& outcome, const Attempts& attempts) {
  if (!outcome.is_supplied()) return nullptr;
  const auto* found = std::ranges::find_if(attempts, [&](const Attempt& one) {
    return one.state == State::claimed && one.owner_run == outcome.owner_run &&
           one.binding() == outcome.binding();
  });
  return found == attempts.end() ? nullptr : found;
}

// A voter that was paused dates an outcome late, so two uses may seem less than a retention apart. But an
// attempt that was sent had won, which beside another takes a supersession or a quorum that has forgotten the
// key.
bool reuses_key(const Attempt& later, const Attempt& outcome, const Attempts& attempts, Duration between,
                Duration retention) {
  if (!later.holds_key() || later.is_supplied() || later.is_same(outcome) || !outcome.holds_key() ||
      outcome.is_open() || between < retention / 2)
    return false;
  return between >= retention || (later.state != State::claimed && !is_superseded(later, attempts) &&
                                  !is_superseded(outcome, attempts));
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
    return one.holds_key() && one.sent_from() != leading->origin;
  };
  const auto was_sent = [](const Attempt& one) {
    return one.holds_key() || (one.has_failed() && !one.is_supplied());
  };
  if (std::ranges::any_of(attempts, is_elsewhere) || std::ranges::count_if(attempts, was_sent) > kMaxRepeats)
    return std::nullopt;
  return leading->origin;
}

}  // namespace seawall::ledger
