// Health checks run on the loop that sends the gateway's heartbeats. So they begin a few at a time, and take
// a quarter of that thread at most. With more servers than that allows, each is checked less often.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace seawall::proxy {

class CheckPace {
 public:
  static constexpr Duration kRound = 10ms;
  static constexpr int kMostInARound = 16;

  /// Whether another check may begin now. If so, it is counted.
  bool take_turn(Instant now) {
    if (now < rest_until_) return false;
    if (now >= round_end_) {
      round_end_ = now + kRound;
      begun_ = 0;
    }
    return ++begun_ <= kMostInARound;
  }
  /// The CPU time that checks have just used.
  void note_work(Duration work, Instant now) {
    rest_until_ = std::max(rest_until_, now - kShare * kFreeWork) + kShare * work;
  }

 private:
  static constexpr int kShare = 4;
  static constexpr Duration kFreeWork = 50ms;

  Instant rest_until_;
  Instant round_end_;
  int begun_ = 0;
};

}  // namespace seawall::proxy
