#include "proxy/worker/pace.hpp"

#include <algorithm>

namespace seawall::proxy {
namespace {

/// A source pays off its charges in so many times their length.
constexpr int kShare = 10;
constexpr Duration kBurst = 50ms;
/// A request that has overdrawn so much takes turns whatever its source owes, so many sources gain little.
constexpr Duration kLongWork = 20ms;
constexpr Duration kWorkOfAPart = 20us;
constexpr Duration kWorkOfAByte = 20ns;
constexpr Duration kWorkOfAnAnswer = 50us;
constexpr Duration kMostCredit = 4ms;
constexpr Duration kSlice = 1ms;
/// Some work cannot be divided. A rest follows it, since a payment needs several turns of the loop.
constexpr Duration kLongSlice = 20ms;
constexpr Duration kLongestRest = 1s;

}  // namespace

bool Pace::must_wait() {
  if (has_turn_ || is_linked()) return !has_turn_;
  if (credit_ > -kLongWork) {
    const auto found = pacer_.sources_.find(source_);
    if (found == pacer_.sources_.end() || found->second.paid_at <= pacer_.clock_() + kShare * kBurst)
      return false;
  }
  if (pacer_.clock_() < pacer_.slice_end_) return false;
  Pacer::Source& source = pacer_.sources_[source_];
  source.waiting.push_back(*this);
  if (!source.is_linked()) pacer_.order_.push_back(source);
  pacer_.on_waiting();
  return true;
}

void Pace::earn(size_t bytes) {
  if (bytes == 0) return;
  credit_ = std::min<Duration>(credit_ + kWorkOfAPart + static_cast<Duration::rep>(bytes) * kWorkOfAByte,
                               kMostCredit);
}

void Pace::charge(Duration worked) {
  has_turn_ = false;
  const Duration excess = worked - std::max(credit_, Duration());
  credit_ = std::max(credit_ - worked, -2 * kLongWork);
  if (excess <= Duration()) return;
  const Instant now = pacer_.clock_();
  Instant& paid_at = pacer_.sources_[source_].paid_at;
  paid_at = std::min(std::max(paid_at, now) + kShare * excess, now + 2 * kShare * kBurst);
}

void Pace::charge_own_answer() {
  charge(std::max(credit_, Duration()) + kWorkOfAnAnswer);
}

bool Pace::is_in_slice() const {
  return pacer_.slice_end_ != Instant();
}

bool Pace::has_company() const {
  const auto& waiting = pacer_.sources_.at(source_).waiting;
  return &waiting.front() != &waiting.back();
}

void Pacer::serve(bool others_wait) {
  if (order_.empty()) return;
  const Instant began = clock_();
  if (began < (others_wait ? rested_ : due_)) return;
  slice_end_ = began + kSlice;
  Instant now = began;
  for (; !order_.empty() && now < slice_end_; now = clock_()) {
    Source& source = order_.front();
    order_.pop_front();
    if (source.waiting.empty()) continue;
    Pace& pace = source.waiting.front();
    source.waiting.pop_front();
    if (!source.waiting.empty()) order_.push_back(source);
    pace.has_turn_ = true;
    pace.fiber_.wake();
  }
  slice_end_ = {};
  rested_ = now + std::min(3 * (now - began), kLongestRest);
  due_ = now - began > kLongSlice ? rested_ : Instant();
}

void Pacer::sweep(Instant now) {
  absl::erase_if(sources_, [&](const auto& entry) {
    return entry.second.paid_at <= now && entry.second.waiting.empty();
  });
}

}  // namespace seawall::proxy
