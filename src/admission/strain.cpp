#include "admission/strain.hpp"

#include <algorithm>
#include <utility>

namespace seawall::admission {
namespace {

constexpr Duration kLate = 200ms;
constexpr Duration kVeryLate = 400ms;
constexpr Duration kHopeless = 2s;
constexpr double kMostRefused = 0.25;
constexpr double kFirstOpening = 0.05;
constexpr double kWideningATick = 1.06;
constexpr int kTicksToBegin = 10;
constexpr int kTicksToEnd = 5;

double way_between(Duration lag, Duration from, Duration to) {
  return std::clamp(to_seconds(lag - from) / to_seconds(to - from), 0.0, 1.0);
}

/// True for that share of calls.
bool comes_due(double& owed, double share) {
  owed += share;
  if (owed < 1) return false;
  --owed;
  return true;
}

}  // namespace

Strain::Relief Strain::relieve(Duration lag, Weight weight) {
  ++requests_;
  late_requests_ += lag > kLate ? 1 : 0;
  if (!admit(weight)) return {.refuse = true};
  if (ticks_left_ == 0) return {};
  return {.refuse = comes_due(refusals_owed_, kMostRefused * way_between(lag, kLate, kVeryLate)),
          .close = comes_due(closings_owed_, way_between(lag, kVeryLate, kHopeless))};
}

bool Strain::admit(Weight weight) {
  if (sheds(weight)) return false;
  heaviest_ = std::max(heaviest_, weight);
  return true;
}

void Strain::tick() {
  // One worker of several may be the one that is behind.
  const bool late = 8 * std::exchange(late_requests_, 0) > std::exchange(requests_, 0);
  late_ticks_ = std::clamp(late_ticks_ + (late ? 1 : -1), 0, kTicksToBegin);
  // From the third late tick on, each cuts off the heavier half of the weights. One comes back every 4 s.
  const double half = (kHeavy + std::max(kHeavy, std::exchange(heaviest_, 0))) / 2.0;
  level_ = late && late_ticks_ >= 3 ? std::min(level_, std::floor(half))
                                    : std::min<double>(level_ + 0.025, kWeights);
  // While the door is still widening, lateness needs no second look.
  const bool strained = late && (opening_ < 1 || late_ticks_ == kTicksToBegin);
  ticks_left_ = strained ? kTicksToEnd : std::max(0, ticks_left_ - 1);
  opening_ = ticks_left_ > 0 ? 0 : std::clamp(opening_ * kWideningATick, kFirstOpening, 1.0);
}

}  // namespace seawall::admission
