#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "base/time.hpp"

namespace seawall::admission {

/// The cap's second, and a thousandth for clocks that run at different rates.
constexpr Duration kCoolingTime = 1001ms;
/// How long a permit that has come free may be kept from a waiting request, to even out the pace.
constexpr Duration kLongestRest = 20ms;

/// Counts permits in use. The application receives a request at some moment between its permit being taken
/// and its answer. So every request received within the last second still holds its permit, and a limit on
/// permits held is a limit on receipts in any second, whatever the delays.
class PermitPool {
 public:
  void take() { ++in_flight_; }
  void return_unused() { --in_flight_; }
  void finish(Instant now) {
    --in_flight_;
    cooling_.push_back(now + kCoolingTime);
  }

  void advance(Instant now) {
    while (!cooling_.empty() && cooling_.front() <= now) {
      resting_.push_back(cooling_.front() + kLongestRest);
      cooling_.pop_front();
    }
    while (!resting_.empty() && resting_.front() <= now) resting_.pop_front();
  }

  [[nodiscard]] std::uint32_t in_flight() const { return in_flight_; }
  [[nodiscard]] std::uint32_t held() const { return in_flight_ + cooling_.size(); }
  [[nodiscard]] std::optional<Instant> next_free() const {
    return cooling_.empty() ? std::nullopt : std::optional(cooling_.front());
  }
  /// The permits that came free within the last kLongestRest.
  [[nodiscard]] std::uint32_t resting() const { return resting_.size(); }
  [[nodiscard]] Instant next_rested() const { return resting_.empty() ? Instant::max() : resting_.front(); }

 private:
  std::uint32_t in_flight_ = 0;
  std::deque<Instant> cooling_;
  std::deque<Instant> resting_;
};

}  // namespace seawall::admission
