// A budget of bytes for one connection, which grows slowly with time and quickly with the connection's
// progress.
#pragma once

#include <algorithm>

#include "base/time.hpp"
#include "flows/sequence.hpp"

namespace seawall::flows {

/// Where a connection stands at its gateway.
struct Position {
  std::uint32_t received = 0;
  std::uint32_t sent = 0;
};

template <int kBytesPerSecond, int kMostBytes>
class Allowance {
 public:
  /// It starts with its most.
  Allowance() = default;
  Allowance(size_t bytes, Instant now) : full_at_(now + time_for(kMostBytes - bytes)) {}

  /// False, and nothing is spent, if nothing is left.
  bool spend(size_t bytes, Instant now) {
    if (full_at_ > now + time_for(kMostBytes)) return false;
    full_at_ = std::max(full_at_, now) + time_for(bytes);
    return true;
  }

  /// Twice the client's bytes, so that an upload can speed up, and enough to acknowledge the gateway's.
  void earn(Position before, Position after) {
    constexpr size_t kHeaderBytes = 160;
    const auto gain = [](std::uint32_t from, std::uint32_t to) {
      return is_after(to, from) ? size_t{to - from} : 0;
    };
    const size_t received = gain(before.received, after.received);
    const size_t sent = gain(before.sent, after.sent);
    if (received + sent > 0) refund(2 * received + sent / 8 + kHeaderBytes);
  }

  /// For bytes that are new, in order or not. They pay for two copies, since some paths repeat every packet.
  void earn_for_new(size_t bytes) { refund(2 * bytes); }

 private:
  void refund(size_t bytes) {
    full_at_ = std::max(full_at_ - time_for(std::min<size_t>(bytes, 2 * kMostBytes)), Instant());
  }

  static constexpr Duration time_for(size_t bytes) {
    return Duration(1s) / kBytesPerSecond * static_cast<std::int64_t>(bytes);
  }

  Instant full_at_;
};

}  // namespace seawall::flows
