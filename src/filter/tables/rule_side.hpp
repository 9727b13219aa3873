// One of the two copies of the rules, and the edits that can be made to it while no packet reads it.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "filter/tables/name_writer.hpp"
#include "filter/tables/rule_codec.hpp"

namespace seawall::filter {

/// The rules on an IPv4 prefix have changed.
struct PrefixChange {
  uint64_t key;
  int step;  ///< 1 if it had none before, -1 if it has none now.
};

class RuleSide {
 public:
  /// `which` is 0 or 1. The side must be all zeroes.
  RuleSide(Memory memory, uint32_t which, rules::Capacity capacity);
  RuleSide(const RuleSide&) = delete;
  RuleSide& operator=(const RuleSide&) = delete;

  void prefetch(const Prefix& source) const;
  /// Adds or replaces a rule. If it does not fit, this returns false and leaves no rule with its Match.
  bool put(const rules::Rule& rule);
  void remove(const rules::Match& match);
  void clear();

  /// Makes the side ready for packets, and returns its RulesWord, less the commits.
  uint64_t seal();
  /// Becomes equal to `other`, by copying the lines that either has changed since they last were equal.
  void copy_from(RuleSide& other);
  /// The count_key() of each count rule that was removed since the last call. Nothing if the side was
  /// cleared.
  std::optional<std::vector<uint64_t>> take_retired_counts();
  /// Frees the meters of the limit rules that were put since copy_from(), of the debts of earlier rules.
  void clear_new_meters();
  /// The changes since the last call, in order. Nothing if the side was cleared, or they are very many.
  std::optional<std::vector<PrefixChange>> take_changes();

  [[nodiscard]] rules::Capacity used() const { return {totals_.rules, totals_.details}; }
  /// Visits each rule with its count_key().
  void for_each(const std::function<void(const rules::Rule&, uint64_t count_key)>& visit) const;
  template <class Visit>
  void for_each_ipv4_prefix(Visit visit) const {
    prefixes().for_each([&](uint64_t entry) {
      if (!is_ipv6(key_in(entry))) visit(entry);
    });
  }
  /// The entry of the narrowest prefix that holds `address` and at least `size` in all, or zero. 0.0.0.0/0
  /// does not count.
  [[nodiscard]] uint64_t narrowest_around(uint32_t address, uint64_t size) const;

 private:
  /// Which lines have changed, by their index in the memory.
  struct Journal {
    std::vector<uint32_t> lines;
    size_t limit = 0;  ///< Past this, copying everything is cheaper.
    bool is_everything = false;

    void add(uint32_t line);
  };
  struct Touch {
    Journal* journal;
    void operator()(uint32_t line) const { journal->add(line); }
  };
  using Prefixes = LineWriter<kPrefixValueBits, Touch>;

  /// What the tables hold, and the head of the list of free details.
  struct Totals {
    uint32_t rules = 0;
    uint32_t details = 0;
    uint32_t count_rules = 0;
    uint32_t wide_prefixes = 0;          ///< Those that the summaries and the sieve are for.
    uint32_t removed_wide_prefixes = 0;  ///< They are still marked there.
    uint32_t ipv6_prefixes = 0;
    uint32_t first_free_detail = 0;
    uint32_t details_ever_used = 0;
    uint32_t shrink = 0;
    uint32_t wide_shrink = 0;
    bool has_coarse_marks = false;
  };

  /// Zero for an IPv6 prefix without rules.
  [[nodiscard]] uint64_t find_key(const Prefix& source) const;
  [[nodiscard]] Prefix source_of(uint64_t key) const;
  bool put(uint64_t key, const rules::Rule& rule);
  /// Frees an IPv6 prefix's name if it has no rules.
  void release(uint64_t key);
  void prefetch(uint64_t key) const;

  /// Each of these takes a prefix's entry and returns what it becomes.
  uint64_t without(uint64_t entry, const rules::Conditions& conditions);
  std::optional<uint64_t> with(uint64_t entry, const rules::Rule& rule);
  std::optional<uint64_t> with_detail(uint64_t entry, const rules::Rule& rule);
  uint64_t relink(uint64_t entry, uint32_t previous, uint32_t next);
  void retire(uint64_t entry, uint32_t detail_number, Ruling ruling);
  bool write_back(const Prefixes::Place& place, uint64_t entry);

  bool insert(uint64_t entry);
  void mark(uint64_t key);
  /// Lays the prefixes and the summaries out afresh, at the size that leaves room for one more.
  void rebuild();
  void zero(Region region);
  void zero_index();
  [[nodiscard]] uint32_t shrink_for(uint32_t rules) const;
  [[nodiscard]] uint32_t room(uint32_t shrink) const { return capacity_.rules >> shrink; }
  [[nodiscard]] Totals no_rules() const { return {.shrink = shrink_for(0), .wide_shrink = shrink_for(0)}; }

  [[nodiscard]] const Geometry& geometry() const { return memory_.state().geometry; }
  [[nodiscard]] RulesWord shape() const;
  [[nodiscard]] SideLayout layout() const { return {geometry(), shape()}; }
  [[nodiscard]] Prefixes prefixes() const { return {memory_, layout().prefixes(), {&journal_}}; }
  [[nodiscard]] NameWriter<Touch> names() const { return {memory_, shape(), {&journal_}}; }
  [[nodiscard]] const Detail& detail(uint32_t number) const;
  Detail& edit_detail(uint32_t number);

  Memory memory_;
  uint32_t which_;
  Region side_;
  rules::Capacity capacity_;
  mutable Journal journal_;
  Totals totals_;
  std::vector<uint32_t> new_limits_;  // by their details' numbers
  std::optional<std::vector<uint64_t>> retired_counts_{std::in_place};
  std::optional<std::vector<PrefixChange>> changes_{std::in_place};
};

}  // namespace seawall::filter
