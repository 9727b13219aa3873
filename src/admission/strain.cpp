#include "admission/strain.hpp"

#include <algorithm>
#include <utility>

namespace seawall::admission {
namespace {

constexpr Duration kLate = 100ms;
constexpr Duration kHopeless = 500ms;
constexpr int kTicksToBegin = 10;
constexpr int kTicksToEnd = 10;

}  // namespace

bool Strain::should_shed(Duration lag) {
  ++requests_;
  if (lag <= kLate) return false;
  ++late_requests_;
  if (!is_strained()) return false;
  owed_ += std::min(1.0, to_seconds(lag - kLate) / to_seconds(kHopeless - kLate));
  if (owed_ < 1) return false;
  --owed_;
  return true;
}

void Strain::tick() {
  // One worker of several may be the one that is behind.
  const bool late = 8 * std::exchange(late_requests_, 0) > std::exchange(requests_, 0);
  late_ticks_ = std::clamp(late_ticks_ + (late ? 1 : -1), 0, kTicksToBegin);
  const bool strained = late && (is_strained() || late_ticks_ == kTicksToBegin);
  ticks_left_ = strained ? kTicksToEnd : std::max(0, ticks_left_ - 1);
}

}  // namespace seawall::admission
