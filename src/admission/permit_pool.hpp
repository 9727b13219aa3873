#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

#include "base/time.hpp"

namespace seawall::admission {

/// The cap's second, and a thousandth for clocks that run at different rates.
constexpr Duration kCoolingTime = 1001ms;

/// Counts permits in use. The application receives a request at some moment between its permit being taken
/// and its being known to have been read. So every request received within the last second still holds its
/// permit, and a limit on permits held is a limit on receipts in any second, whatever the delays.
class PermitPool {
 public:
  void take() { ++unread_; }
  void return_unused() { --unread_; }
  void mark_read(Instant now) {
    --unread_;
    cooling_.push_back(now + kCoolingTime);
  }

  void advance(Instant now) {
    while (!cooling_.empty() && cooling_.front() <= now) cooling_.pop_front();
  }

  [[nodiscard]] std::uint32_t unread() const { return unread_; }
  [[nodiscard]] std::uint32_t held() const { return unread_ + cooling_.size(); }
  /// When that many more than one will have come free, as far as is known.
  [[nodiscard]] Instant next_free(size_t more = 0) const {
    return more < cooling_.size() ? cooling_[more] : Instant::max();
  }

 private:
  std::uint32_t unread_ = 0;
  std::deque<Instant> cooling_;
};

}  // namespace seawall::admission
