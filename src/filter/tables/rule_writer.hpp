// Keeps the rule tables that core/rule_lookup.hpp reads: stages changes on the idle side, then swaps the
// sides.
#pragma once

#include <absl/container/btree_map.h>

#include <array>

#include "filter/tables/atlas_writer.hpp"

namespace seawall::filter {

/// The packets that a count rule has matched at this site.
struct RuleCount {
  rules::Rule rule;
  uint64_t packets = 0;
};

class RuleWriter {
 public:
  RuleWriter(Memory memory, rules::Capacity capacity);

  /// Rules on IPv6 sources are skipped by a filter that serves no IPv6.
  void stage(std::span<const rules::Change> changes);
  /// Drops what is staged, and starts the next version from no rules.
  void reset();
  /// Throws Error and drops what is staged if that passes the capacity.
  void commit(rules::Version version);

  [[nodiscard]] rules::Version version() const { return version_; }
  [[nodiscard]] rules::Capacity capacity() const { return capacity_; }
  [[nodiscard]] rules::Capacity used() const { return in_force().used(); }
  /// The room that the last version to be refused would have needed.
  [[nodiscard]] rules::Capacity refused() const { return refused_; }
  void for_each(const std::function<void(const rules::Rule&)>& visit) const;
  /// The count rules that have matched something.
  [[nodiscard]] std::vector<RuleCount> counts() const;

 private:
  [[nodiscard]] uint32_t side_in_force() const { return rules_in_force(memory_.state()).side(); }
  [[nodiscard]] const RuleSide& in_force() const { return sides_[side_in_force()]; }
  RuleSide& idle() { return sides_[1 - side_in_force()]; }
  [[nodiscard]] bool is_served(const Prefix& source) const;
  void apply(const rules::Change& change);
  void forget_counts(const std::optional<std::vector<uint64_t>>& keys);

  Memory memory_;
  rules::Capacity capacity_;
  rules::Capacity refused_{0, 0};
  std::array<RuleSide, 2> sides_;
  AtlasWriter atlas_;
  /// Rules that wait for later changes of their version to make room.
  absl::btree_map<rules::Match, rules::Rule> waiting_;
  rules::Version version_;
};

}  // namespace seawall::filter
