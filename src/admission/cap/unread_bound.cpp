#include "admission/cap/unread_bound.hpp"

#include <algorithm>
#include <utility>

namespace seawall::admission {
namespace {

constexpr Duration kPeakLasts = 1s;

}  // namespace

int UnreadBound::choose(Instant now) {
  // A run after a reboot holds this many needlessly, for as long as any server is silent. So it is wide
  // only while many are unread.
  const int own = counts_.limit.own;
  const int margin = std::max(std::clamp(peak_, own / 32, own / 8), 2);
  const int ready = std::min(counts_[Counts::kWaiting], counts_.permits(now) - counts_.pool.held());
  const int wanted = counts_[Counts::kUnread] + std::max(ready, 0);
  peak_ = std::max(peak_, wanted);
  if (wanted + margin / 2 > bound_) bound_ = wanted + margin;
  if (now >= next_lowering_) {
    next_lowering_ = now + kPeakLasts;
    bound_ = std::min(bound_, std::exchange(peak_, wanted) + margin);
  }
  counts_.limit.on_record = std::clamp(counts_.limit.on_record.load(), 1, bound_);
  // Shards may have taken more before they saw the lower limit.
  return std::max(bound_, counts_[Counts::kUnread]);
}

void UnreadBound::confirm(int on_record) {
  counts_.limit.on_record = std::max(counts_.limit.on_record.load(), std::min(on_record, bound_));
}

}  // namespace seawall::admission
