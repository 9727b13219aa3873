// The busiest of the sources that do not behave like clients, for attack reports. It decides nothing.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "admission/summary.hpp"

namespace seawall::admission {

class Suspects {
 public:
  struct Rate {
    SourceId source;
    double per_s = 0;  ///< New connections, and further requests on them.
  };

  void add(const Summary& summary, const Sources& sources, Instant now);
  /// Call it several times a second.
  void tick(Instant now);
  /// A few, over the last whole period.
  [[nodiscard]] const std::vector<Rate>& top() const { return top_; }

 private:
  absl::flat_hash_map<SourceId, double> counts_;
  Instant since_;
  std::vector<Rate> top_;
};

}  // namespace seawall::admission
