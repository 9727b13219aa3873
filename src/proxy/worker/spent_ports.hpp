// A connection that this end closes first, and in order, keeps its port in TIME_WAIT for a minute. Linux has
// 28,232 ports for each peer by default, so a gateway may spend only some of them that way.
#pragma once

#include <algorithm>
#include <deque>

#include "base/time.hpp"

namespace seawall::proxy {

class SpentPorts {
 public:
  /// False if this worker, which is one of `workers`, has spent its part.
  bool spend(size_t workers, Instant now) {
    constexpr size_t kMostOfAGateway = 12'000;
    constexpr Duration kTimeWait = 60s;
    while (!free_at_.empty() && free_at_.front() <= now) free_at_.pop_front();
    if (free_at_.size() * std::max<size_t>(workers, 1) >= kMostOfAGateway) return false;
    free_at_.push_back(now + kTimeWait);
    return true;
  }

 private:
  std::deque<Instant> free_at_;
};

}  // namespace seawall::proxy
