#include "base/valve.hpp"

#include <algorithm>
#include <cmath>

namespace seawall {
namespace {

constexpr Duration kLingering = 2s;
constexpr double kMostExcess = 3;
/// Below this pressure nothing is queueing, and it opens ever faster.
constexpr double kSlack = 0.25;
// In doublings of the share.
constexpr double kNarrowest = -6;
constexpr double kProportionalGain = 0.75;
constexpr double kIntegralGain = 0.5;  // a second
constexpr double kAcceleration = 6;    // a second, for each second of slack
constexpr double kFastest = 3;

}  // namespace

void Valve::engage() {
  engaged_for_ = kLingering;
}

void Valve::update(double pressure, Duration elapsed) {
  if (!is_engaged()) return;
  const double seconds = to_seconds(elapsed);
  const double excess = std::min(pressure - 1, kMostExcess);
  slack_s_ = pressure < kSlack ? slack_s_ + seconds : 0;
  integral_ += (std::min(kAcceleration * slack_s_, kFastest) - kIntegralGain * excess) * seconds;
  integral_ = std::clamp(integral_, kNarrowest, 0.0);
  opening_ = std::exp2(std::min(integral_ - kProportionalGain * excess, 0.0));
  engaged_for_ = opening_ < 1 ? kLingering : engaged_for_ - elapsed;
}

}  // namespace seawall
