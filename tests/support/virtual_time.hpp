// A clock that jumps from one scheduled action to the next, for seeded simulations.
#pragma once

#include <functional>
#include <map>

#include "base/time.hpp"

namespace seawall::test {

class VirtualTime {
 public:
  [[nodiscard]] Instant now() const { return now_; }

  /// Actions for one instant run in the order in which they were scheduled.
  void at(Instant due, std::function<void()> action) {
    actions_.emplace(std::max(due, now_), std::move(action));
  }
  void after(Duration delay, std::function<void()> action) { at(now_ + delay, std::move(action)); }

  void run_for(Duration span) {
    const Instant end = now_ + span;
    while (!actions_.empty() && actions_.begin()->first <= end) {
      const auto next = actions_.extract(actions_.begin());
      now_ = next.key();
      next.mapped()();
    }
    now_ = end;
  }

 private:
  Instant now_{1h};
  std::multimap<Instant, std::function<void()>> actions_;
};

}  // namespace seawall::test
