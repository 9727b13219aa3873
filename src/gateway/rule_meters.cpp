#include "gateway/rule_meters.hpp"

#include <algorithm>
#include <cmath>
#include <span>

namespace seawall::gateway {
namespace {

/// The one that has used least of its limit, so that a spray of values frees none that is at its limit. The
/// latest are spared, or two busy newcomers would take turns at one place, and never count beyond one.
LimitMeter& least_needed(RuleMeters::Set& set, Instant now) {
  constexpr size_t kSpared = 7;
  struct Candidate {
    LimitMeter* meter = nullptr;
    Instant asked;
    double share = 0;
  };
  std::array<Candidate, std::tuple_size_v<RuleMeters::Set>> candidates;
  for (size_t i = 0; i < set.size(); ++i) {
    const std::uint32_t number = set[i].limit().number;
    if (number == 0) return set[i];
    const double share = static_cast<double>(set[i].used(now)) / number;
    const bool must_stay = share > 0 && (set[i].key & RuleMeters::kPlain) != 0;
    candidates[i] = {&set[i], set[i].asked, must_stay ? HUGE_VAL : share};
  }
  std::ranges::nth_element(candidates, candidates.begin() + kSpared, std::greater(), &Candidate::asked);
  return *std::ranges::min(std::span(candidates).subspan(kSpared), {}, &Candidate::share).meter;
}

}  // namespace

LimitMeter* RuleMeters::find(std::uint64_t key) {
  for (LimitMeter& meter : sets[key % kSets]) {
    if (meter.key == key) return &meter;
  }
  return nullptr;
}

// Its limit is also wrong if another process has died while it took the place.
LimitMeter& RuleMeters::meter_for(std::uint64_t key, Limit limit, Instant now) {
  LimitMeter* meter = find(key);
  if (meter == nullptr) {
    is_used[key % kSets] = true;
    meter = &least_needed(sets[key % kSets], now);
    if (LimitMeter* taken_meanwhile = find(key)) meter = taken_meanwhile;
    if (meter->key.exchange(key) != key) meter->reset(limit);
  }
  if (meter->limit() != limit) meter->change(limit);
  meter->asked = now;
  return *meter;
}

bool RuleMeters::spend(LimitMeter& meter, Instant now) {
  if (!meter.spend(now)) return false;
  ++meter.untold;
  has_untold[meter.key % kSets] = true;
  return true;
}

}  // namespace seawall::gateway
