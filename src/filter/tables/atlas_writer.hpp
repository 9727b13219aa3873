// Keeps the atlas of core/rule_lookup.hpp in step with the side of the rules that is in force. No packet may
// read the atlas meanwhile.
#pragma once

#include "filter/tables/rule_side.hpp"

namespace seawall::filter {

class AtlasWriter {
 public:
  AtlasWriter(Memory memory, rules::Capacity capacity);

  /// `changes` lead from the last call's rules to those of `side`; without them it starts afresh. Returns
  /// whether packets should use the atlas. A few rules are found sooner without it.
  bool follow(const RuleSide& side, const std::optional<std::vector<PrefixChange>>& changes);

 private:
  void redraw(const RuleSide& side);
  void amend(const RuleSide& side, std::span<const PrefixChange> changes);
  void paint(uint64_t key, Shade shade);
  [[nodiscard]] uint32_t splinters_in(uint32_t address) const;
  void count_splinter(uint32_t address, int step);

  Memory memory_;
  std::span<uint64_t> words_;
  uint32_t fewest_rules_;
  /// Laid out like the atlas: how many prefixes longer than /24 each cell has. A count of three stays. Empty
  /// while the atlas is not in use.
  std::vector<uint64_t> splinters_;
  uint32_t uncounted_removals_ = 0;
};

}  // namespace seawall::filter
