// How many connections a strained shard may close.
//
// The lag tells of the load as it was when the oldest request was sent, and each client that is closed in
// vain costs a handshake. So recent closings are credited in advance. A lag that grows by half a second a
// second means that half of the load is too much, and the busiest connections are the likeliest to be closed.
#pragma once

#include <cmath>
#include <deque>

#include "base/time.hpp"

namespace seawall::admission {

class Closings {
 public:
  /// Counts one, unless enough have been closed.
  bool take();
  /// `lag` is the longest since the last tick. Without open `connections` there is no limit.
  void tick(Duration lag, size_t connections);

 private:
  std::deque<int> unfelt_{0};  ///< By tick, those that cannot show in the lag yet. The present one is last.
  Duration last_lag_{};
  double growth_ = 0;  ///< Of the lag, in seconds a second.
  double most_ = HUGE_VAL;
};

}  // namespace seawall::admission
