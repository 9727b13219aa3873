// The last hour for graphs, and the last few seconds for figures. Each controller keeps its own, in memory.
#pragma once

#include <deque>

#include "attacks/sample.hpp"

namespace seawall::attacks {

class History {
 public:
  static constexpr size_t kSamplesInAPoint = 5;

  void add(const Sample& sample, Instant now);
  /// The mean of the last few samples.
  [[nodiscard]] Sample recent() const;
  /// The latest few seconds in which it had requests, within about a minute.
  [[nodiscard]] std::optional<Experience> last_served(const std::string& service) const;
  /// Columns of equal length: "age_s", the mesh's rates, and each service's under "services".
  [[nodiscard]] Json describe(Instant now) const;

 private:
  std::deque<Sample> recent_;
  size_t since_point_ = 0;
  std::deque<std::pair<Instant, Sample>> points_;
};

}  // namespace seawall::attacks
