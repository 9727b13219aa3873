// Wakes fibers at the end of the shard's turn. So one fiber can wake another without running inside it, and
// what several have left for one is handled together.
#pragma once

#include <boost/intrusive/list.hpp>

#include "proxy/io/task.hpp"

namespace seawall::proxy {

class Wakeups {
 public:
  class Sleeper
      : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    Sleeper(Wakeups& wakeups, Fiber& fiber) : wakeups_(wakeups), fiber_(fiber) {}
    void wake_soon() {
      if (!is_linked()) wakeups_.due_.push_back(*this);
    }

   private:
    friend Wakeups;
    Wakeups& wakeups_;
    Fiber& fiber_;
  };

  /// Fibers that keep waking each other get a few rounds, and the rest is left for the next turn.
  void run() {
    constexpr int kRounds = 4;
    for (int round = 0; round < kRounds && !due_.empty(); ++round) {
      List now;
      now.swap(due_);
      while (!now.empty()) {
        Fiber& fiber = now.front().fiber_;
        now.pop_front();
        fiber.wake();
      }
    }
  }
  [[nodiscard]] bool empty() const { return due_.empty(); }

 private:
  using List = boost::intrusive::list<Sleeper, boost::intrusive::constant_time_size<false>>;
  List due_;
};

}  // namespace seawall::proxy
