// The long answers that an owner's polls are waiting for. Each is fetched from one voter, and only so many
// bytes are on their way at once, however many repeats arrive together.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "ledger/membership/layout.hpp"

namespace seawall::ledger {

class Fetches {
 public:
  void want(std::uint64_t poll) {
    if (!under_way_.contains(poll)) wanted_.insert(poll);
  }

  /// The oldest poll that waits, if there is room for its answer. begin() comes next, or nothing.
  std::optional<std::uint64_t> take_next() {
    if (wanted_.empty() || bytes_ >= kWindowBytes) return std::nullopt;
    return wanted_.extract(wanted_.begin()).value();
  }

  void begin(std::uint64_t poll, NodeId voter, size_t bytes) {
    under_way_[poll] = {voter, bytes};
    bytes_ += bytes;
  }

  [[nodiscard]] std::optional<NodeId> source_of(std::uint64_t poll) const {
    const auto fetch = under_way_.find(poll);
    return fetch == under_way_.end() ? std::nullopt : std::optional(fetch->second.voter);
  }

  void end(std::uint64_t poll) {
    wanted_.erase(poll);
    if (const auto fetch = under_way_.extract(poll)) bytes_ -= fetch.mapped().bytes;
  }

 private:
  static constexpr size_t kWindowBytes = size_t{8} << 20;

  struct Fetch {
    NodeId voter;
    size_t bytes = 0;
  };

  std::set<std::uint64_t> wanted_;
  std::map<std::uint64_t, Fetch> under_way_;
  size_t bytes_ = 0;
};

}  // namespace seawall::ledger
