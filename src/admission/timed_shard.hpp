// A Shard with the timer that serves its queue.
#pragma once

#include "admission/shard.hpp"
#include "base/loop.hpp"
#include "base/random.hpp"

namespace seawall::admission {

class TimedShard : public Shard {
 public:
  TimedShard(Loop& loop, ShardIndex index, Counts& counts, const Histories& histories)
      : Shard(index, counts, histories, secret_number()), timer_(loop, [this](Instant) { serve(); }) {}

  /// Call it after request(), return_unused() or allow().
  void schedule(Instant now) {
    if (const auto due = next_wake(now)) timer_.set_no_later_than(*due);
  }

 private:
  void serve() {
    // The clock is read afresh for each permit: a pause in between may have ended a loan.
    while (serve_one(Clock::now())) continue;
    schedule(Clock::now());
  }

  Timer timer_;
};

}  // namespace seawall::admission
