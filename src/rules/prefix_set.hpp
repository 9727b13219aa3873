// The addresses in some prefixes. Two prefixes are either apart or nested, so it keeps only the outermost.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/address.hpp"

namespace seawall::rules {

class PrefixSet {
 public:
  /// Prefixes must come in ascending order.
  void append(const Prefix& prefix) {
    if (outermost_.empty() || !outermost_.back().contains(prefix)) outermost_.push_back(prefix);
  }

  [[nodiscard]] std::optional<Prefix> container_of(const Prefix& prefix) const {
    const auto after = std::ranges::upper_bound(outermost_, prefix);
    if (after == outermost_.begin() || !std::prev(after)->contains(prefix)) return std::nullopt;
    return *std::prev(after);
  }
  [[nodiscard]] const std::vector<Prefix>& outermost() const { return outermost_; }

 private:
  std::vector<Prefix> outermost_;
};

}  // namespace seawall::rules
