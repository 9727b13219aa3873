// Time in Seawall is monotonic. Protocol logic takes `now` as an argument and never reads a clock.
#pragma once

#include <chrono>

namespace seawall {

using namespace std::chrono_literals;

/// CLOCK_MONOTONIC, which is also the clock of bpf_ktime_get_ns().
using Clock = std::chrono::steady_clock;
using Instant = Clock::time_point;
using Duration = Clock::duration;

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

constexpr double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

constexpr Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace seawall
