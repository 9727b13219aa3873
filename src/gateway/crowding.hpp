// One source that wants too many connections is no outage. Several that are refused for room are one.
#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "base/time.hpp"

namespace seawall::gateway {

class Crowding {
 public:
  static constexpr Duration kLately = 5s;

  /// Notes a refusal, by its admission::SourceId. Returns whether it closely follows one of another source.
  bool follows_another(std::uint64_t source, Instant now) {
    const auto last = std::exchange(last_, std::pair(source, now));
    return last && last->first != source && now - last->second < kLately;
  }

 private:
  std::optional<std::pair<std::uint64_t, Instant>> last_;
};

}  // namespace seawall::gateway
