#include "ledger/keys/use_marks.hpp"

#include "ledger/claim/claimant.hpp"

namespace seawall::ledger {
namespace {

constexpr Duration kLookPeriod = 1s;
/// Ages are rounded, and come from different clocks.
constexpr Duration kAgeSlack = 5s;

/// An operator's mark stands beside the owners', since it accounts only for attempts that an operator made.
constexpr std::uint64_t kOperatorsMark = kSuccessorStep + 1;

bool may_have_stored(const Attempt& attempt, Duration unused, const Attempts& marks) {
  for (const Attempt& mark : marks) {
    if (mark.number != kOperatorsMark || attempt.is_supplied())
      unused = std::min<Duration>(unused, mark.time_s * 1s);
  }
  return unused <= attempt.time_s * 1s + kAgeSlack;
}

void mark_if_used(Claimant& claimant, const KeyRecord::Entry& entry, const std::vector<Attempt>& attempts,
                  std::string_view known_scope, const std::function<void(bool)>& on_done) {
  const bool may_be_only_way =
      known_scope.empty() || std::ranges::count(entry.use().scopes(), known_scope) > 0;
  Attempt mark = mark_of(claimant.keyring(), digest_of(entry.use()));
  mark.number = kOperatorsMark;
  claimant.look_up(mark.key, [&claimant, mark, attempts, may_be_only_way, unused = entry.unused_s() * 1s,
                              on_done](const Finding& found) {
    const bool is_used = may_be_only_way || std::ranges::any_of(attempts, [&](const Attempt& one) {
                           return may_have_stored(one, unused, found.rivals);
                         });
    if (!found.majority_heard || !is_used) return on_done(found.majority_heard);
    claimant.settle({mark}, mark.state);
    claimant.owner().read_back(
        mark, [on_done](const Finding& read) { on_done(read.is_stored); }, Clock::now());
  });
}

}  // namespace

Attempt mark_of(const Keyring& keyring, std::uint64_t use) {
  return {
      .key = keyring.key_of({.key = std::to_string(use)}), .number = kSuccessorStep, .state = State::done};
}

void mark_ended_uses(Claimant& claimant, const std::vector<Attempt>& attempts, std::string_view known_scope,
                     const std::function<void(bool)>& on_done) {
  struct Progress {
    size_t left = 1;
    bool are_stored = true;
  };
  const auto progress = std::make_shared<Progress>();
  const auto gather = [progress, on_done](bool is_stored) {
    progress->are_stored &= is_stored;
    if (--progress->left == 0) on_done(progress->are_stored);
  };
  const std::vector<KeyUse> present = claimant.editions().present_uses();
  for (const KeyRecord::Entry& entry : claimant.editions().record().entries()) {
    if (entry.unused_s() == 0 && is_among(entry.use(), present)) continue;
    ++progress->left;
    mark_if_used(claimant, entry, attempts, known_scope, gather);
  }
  gather(true);
}

void MarkWatch::tick(Duration retention, Instant now) {
  if (awaited_ > 0 || now < next_look_) return;
  next_look_ = now + kLookPeriod;
  auto earlier = std::exchange(unmarked_, {});
  for (const KeyRecord::Entry& entry : claimant_.editions().record().entries()) {
    if (entry.unused_s() * 1s < retention / 2) continue;
    const std::uint64_t use = digest_of(entry.use());
    unmarked_.insert(earlier.extract(use));
    ++awaited_;
    claimant_.look_up(mark_of(claimant_.keyring(), use).key, [this, use](const Finding& found) {
      --awaited_;
      if (!found.rivals.empty()) {
        unmarked_.erase(use);
      } else if (found.majority_heard) {
        unmarked_.insert(use);
      }
    });
  }
}

void MarkWatch::report(Health& health) const {
  for (const KeyRecord::Entry& entry : claimant_.editions().record().entries()) {
    if (entry.unused_s() == 0) continue;
    if (const std::uint64_t use = digest_of(entry.use()); !unmarked_.contains(use))
      health.add_marked_uses(use);
  }
}

}  // namespace seawall::ledger
