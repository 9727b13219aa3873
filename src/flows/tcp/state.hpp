// An established TCP connection at rest, as it passes between user space and the kernel.
#pragma once

#include <optional>

#include "base/time.hpp"
#include "packet/packet.hpp"

namespace seawall::flows {

/// What the timestamps option takes from each segment.
constexpr size_t kTimestampBytes = 12;

/// The segments that may leave before any acknowledgement, since a flood delays those.
constexpr size_t kInitialWindowSegments = 32;
/// A flood fills the way in and not the way out, so an answer should not back off for long.
constexpr Duration kLongestTimeout = 2s;
/// What segments shrink to, in turn, on a path that seems to drop long ones. The least fits an MTU of 576.
constexpr std::uint16_t kSafeMss = 1024;
constexpr std::uint16_t kLeastMss = 512;

struct TcpState {
  packet::Flow flow;
  std::uint32_t acknowledged = 0;  ///< The next sequence number that the client expects.
  std::uint32_t received = 0;      ///< The next that we do.
  std::uint32_t client_window = 0;
  std::uint16_t mss = 0;  ///< Options included.
  std::uint8_t client_scale = 0;
  std::uint8_t our_scale = 0;
  bool sack = false;
  /// Our clock in milliseconds, if the client sends timestamps. It is even, since Linux takes the lowest bit
  /// to ask for microseconds.
  std::optional<std::uint32_t> timestamp;
};

}  // namespace seawall::flows
