// What each shard counts, and the sums that its supervisor shows.
#pragma once

#include <span>
#include <vector>

#include "http/api.hpp"
#include "node/metrics.hpp"

namespace seawall::flows {

class ShardLogic;

class Figures {
 public:
  Figures();
  /// From values() of another process. All zeros unless it has the right number.
  explicit Figures(std::vector<std::uint64_t> values);
  explicit Figures(ShardLogic& shard);

  [[nodiscard]] const std::vector<std::uint64_t>& values() const { return values_; }
  Figures& operator+=(const Figures& other);
  bool operator==(const Figures&) const = default;
  /// What still counts once the shard has died.
  [[nodiscard]] Figures counters() const;

  /// How many flows are in each state.
  [[nodiscard]] http::Json status() const;
  void collect(node::Metrics& metrics) const;

 private:
  std::vector<std::uint64_t> values_;
};

}  // namespace seawall::flows
