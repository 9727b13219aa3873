#include "lab/internet/damper.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace seawall::internet {
namespace {

constexpr double kWithdrawalPenalty = 1000;
constexpr double kNewPathPenalty = 500;
constexpr double kSuppressAbove = 2000;
constexpr double kReuseBelow = 750;
constexpr double kMaxPenalty = 12'000;  // Decays to reuse in an hour.
constexpr double kHalfLifeS = 900;

}  // namespace

void Damper::hear(PathId path, double now_s, int updates) {
  const PathId before = std::exchange(path_, path);
  if (before == path || before == kNoPath) return;
  decay(now_s);
  penalty_ =
      std::min(kMaxPenalty, penalty_ + (path == kNoPath ? kWithdrawalPenalty : updates * kNewPathPenalty));
  suppresses_ = suppresses_ || penalty_ > kSuppressAbove;
}

bool Damper::reuse(double now_s) {
  if (!suppresses_) return false;
  decay(now_s);
  suppresses_ = penalty_ >= kReuseBelow;
  return !suppresses_;
}

void Damper::decay(double now_s) {
  if (penalty_ > 0) penalty_ *= std::exp2((at_s_ - now_s) / kHalfLifeS);
  at_s_ = now_s;
}

}  // namespace seawall::internet
