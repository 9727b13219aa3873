// Seeded draws that come out the same with every standard library.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/random.hpp"

namespace seawall::internet {

/// Draws items in proportion to their weights.
class Weighted {
 public:
  void add(std::uint32_t item, double weight) {
    if (weight <= 0) return;
    cumulative_.push_back(weight + (empty() ? 0 : cumulative_.back()));
    items_.push_back(item);
  }

  [[nodiscard]] bool empty() const { return items_.empty(); }

  [[nodiscard]] std::uint32_t draw(Random& random) const {
    const auto found = std::ranges::lower_bound(cumulative_, random.uniform(0, cumulative_.back()));
    return items_[found - cumulative_.begin()];
  }

 private:
  std::vector<std::uint32_t> items_;
  std::vector<double> cumulative_;
};

template <class Item>
void shuffle(std::vector<Item>& items, Random& random) {
  for (size_t left = items.size(); left > 1; --left) std::swap(items[left - 1], items[random.below(left)]);
}

/// Falling shares that sum to 1. None is above `cap`, or above an even split if that is more.
inline std::vector<double> zipf_shares(size_t count, double exponent, double cap = 1) {
  std::vector<double> shares(count);
  std::vector<double> tail(count + 1);
  for (size_t rank = count; rank-- > 0;) {
    shares[rank] = std::pow(rank + 1, -exponent);
    tail[rank] = tail[rank + 1] + shares[rank];
  }
  cap = std::max(cap, 1.0 / static_cast<double>(count));
  double left = 1;
  for (size_t rank = 0; rank < count; ++rank) {
    shares[rank] = tail[rank] > 0 ? std::clamp(left * shares[rank] / tail[rank], 0.0, cap) : 0;
    left -= shares[rank];
  }
  return shares;
}

}  // namespace seawall::internet
