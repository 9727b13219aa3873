// Ends a fiber's wait on time, where the next sweep of its deadline would be too late.
#pragma once

#include <map>

#include "proxy/io/task.hpp"

namespace seawall::proxy {

class Alarms {
 public:
  [[nodiscard]] Instant next() const { return set_.empty() ? Fiber::kNever : set_.begin()->first.first; }

  void ring(Instant now) {
    while (next() <= now) set_.extract(set_.begin()).mapped()->wake_if_due(now);
  }

 private:
  friend class Alarm;
  std::map<std::pair<Instant, const void*>, Fiber*> set_;
};

class Alarm {
 public:
  Alarm(Alarms& alarms, Fiber& fiber, Instant at) : alarms_(alarms), at_(at) {
    if (at != Fiber::kNever) alarms.set_[{at, this}] = &fiber;
  }
  Alarm(const Alarm&) = delete;
  Alarm& operator=(const Alarm&) = delete;
  ~Alarm() { alarms_.set_.erase({at_, this}); }

 private:
  Alarms& alarms_;
  Instant at_;
};

}  // namespace seawall::proxy
