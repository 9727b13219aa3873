// Ends a fiber's wait on time, where the next sweep of its deadline would be too late.
#pragma once

#include <boost/intrusive/set.hpp>

#include "proxy/io/task.hpp"

namespace seawall::proxy {

class Alarms;

class Alarm
    : public boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  Alarm(Alarms& alarms, Fiber& fiber, Instant at);
  Alarm(const Alarm&) = delete;
  Alarm& operator=(const Alarm&) = delete;

  bool operator<(const Alarm& other) const { return at_ < other.at_; }

 private:
  friend Alarms;
  Fiber& fiber_;
  Instant at_;
};

class Alarms {
 public:
  [[nodiscard]] Instant next() const { return set_.empty() ? Fiber::kNever : set_.begin()->at_; }

  void ring(Instant now) {
    while (next() <= now) {
      Alarm& due = *set_.begin();
      due.unlink();
      due.fiber_.wake_if_due(now);
    }
  }

 private:
  friend Alarm;
  boost::intrusive::multiset<Alarm, boost::intrusive::constant_time_size<false>> set_;
};

inline Alarm::Alarm(Alarms& alarms, Fiber& fiber, Instant at) : fiber_(fiber), at_(at) {
  if (at != Fiber::kNever) alarms.set_.insert(alarms.set_.end(), *this);
}

}  // namespace seawall::proxy
