// Every record of every list, indexed by source. It works out what each change means for the sites.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>

#include "rules/pages.hpp"
#include "rules/prefix_set.hpp"

namespace seawall::rules {

struct Tally {
  size_t added = 0;
  size_t replaced = 0;
  size_t removed = 0;
  size_t unchanged = 0;
};

/// As the expiry of a served rule: it has one, or it follows mesh.toml.
constexpr LogTime kTransient = 1;

struct Applied {
  Pages stored;   ///< The changes that did something.
  Pages inverse;  ///< Applying these takes them back.
  Pages undo;     ///< The same, but `since` tells what the change left, for has_changed_since().
  Pages served;   ///< What changes for a site: the strongest rule of each Match, without its list. See
                  ///< kTransient.
  Tally tally;
  std::optional<Prefix> crowded;  ///< One that now has more than kMaxRulesOnOnePrefix.
};

/// A block inside a protected prefix stays in its list, but sites do not get it. A wider block gives way to
/// that prefix's own allow rule, which is longer.
bool is_suspended(const Record& record, const PrefixSet& protection);

class Table {
 public:
  /// The changes are in the order of compare_keys(), with no key twice. If they bring a new `protection`,
  /// they repeat every record that it suspends or wakes. So does the log, whose replay then needs no search.
  Applied apply(std::span<const Record> changes, std::optional<PrefixSet> protection = {});
  [[nodiscard]] const PrefixSet& protection() const { return protection_; }

  /// Whether a later write has changed what `undo`, a record of that version's Applied::undo, would put back.
  [[nodiscard]] bool has_changed_since(Version version, const Record& undo, LogTime now,
                                       const std::set<Version>& later_undos) const;

  /// The one with the same key.
  [[nodiscard]] std::optional<Record> find(const Record& key) const;
  /// In no order.
  void for_each(const std::function<void(const Record&)>& visit) const;
  /// The rules for packets whose source holds the address, even if they are suspended.
  [[nodiscard]] std::vector<Record> covering(const IpAddress& address) const;
  [[nodiscard]] std::vector<Record> expired(LogTime now) const;
  /// Zero if nothing expires.
  [[nodiscard]] LogTime next_expiry() const { return expiries_.empty() ? 0 : expiries_.begin()->first; }

  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] size_t detailed_size() const { return detailed_size_; }
  [[nodiscard]] size_t request_size() const { return request_size_; }
  [[nodiscard]] size_t size_of(ListId list) const;

 private:
  /// A record without its source.
  struct Slot {
    Conditions conditions;
    Action action;
    ListId list;
    std::uint32_t rate_pps;
    LogTime expires;
    Version since;

    [[nodiscard]] Record to_record(const Prefix& source, const RequestKey& request = {}) const;
  };
  using Slots = absl::InlinedVector<Slot, 1>;
  struct Writers;

  static std::optional<Record> strongest(const Slots& slots, const Record& like, const PrefixSet& protection);
  static bool is_crowded(const Slots& slots);
  /// Applies those at the front that differ only in their list, and takes them off.
  void apply_alike(Slots& slots, std::span<const Record>& changes, Writers& out);
  void apply_one(Slots& slots, const Record& change, Writers& out);
  void index(const Record& record, int step);

  absl::flat_hash_map<Prefix, Slots> by_source_;
  std::map<RequestKey, Slots> by_request_;
  absl::btree_multiset<std::pair<LogTime, Prefix>> expiries_;
  absl::flat_hash_map<ListId, size_t> list_sizes_;
  PrefixSet protection_;
  size_t size_ = 0;
  size_t detailed_size_ = 0;
  size_t request_size_ = 0;
};

}  // namespace seawall::rules
