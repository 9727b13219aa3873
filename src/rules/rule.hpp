// What a filter enforces: a set of rules, each under its own Match, that changes one whole version at a time.
// Lists, expiry and authorship are the controllers' business. They reach a site as plain changes.
//
// Precedence: of the rules that match a packet, the one with the longest source prefix decides. On one prefix
// a rule with conditions beats the rule without; after that allow beats drop, and drop beats limit, the lower
// rate first. A count rule never decides. rules/reference_matcher.hpp is the definition in code.
#pragma once

#include <compare>
#include <cstdint>

#include "base/address.hpp"
#include "base/tagged.hpp"

namespace seawall::rules {

/// Counts up from 0, which has no rules.
using Version = Tagged<struct VersionTag, std::uint64_t>;

/// Both ends are included. The default holds every value.
template <class Number>
struct Range {
  Number low = 0;
  Number high = static_cast<Number>(~Number{0});

  [[nodiscard]] constexpr bool contains(Number value) const { return low <= value && value <= high; }
  [[nodiscard]] constexpr bool is_any() const { return *this == Range{}; }
  auto operator<=>(const Range&) const = default;
};

enum class Fragments : std::uint8_t { any, only, never };

/// What a packet must be like, besides its source. All must hold, and the defaults hold for every packet.
struct Conditions {
  Range<std::uint16_t> source_port;  ///< A port condition holds only for TCP and UDP with a header.
  Range<std::uint16_t> destination_port;
  Range<std::uint16_t> length;  ///< Of the whole IP packet.
  Range<std::uint8_t> protocol;
  Range<std::uint8_t> ttl;
  std::uint8_t tcp_flags_mask = 0;  ///< If not zero: TCP with a header, and (flags & mask) == tcp_flags.
  std::uint8_t tcp_flags = 0;
  Fragments fragments = Fragments::any;  ///< A fragment has "more fragments" set, or an offset.

  [[nodiscard]] constexpr bool is_any() const { return *this == Conditions{}; }
  auto operator<=>(const Conditions&) const = default;
};

/// A rule's identity: a version has at most one rule for each.
struct Match {
  Prefix source;
  Conditions conditions;

  auto operator<=>(const Match&) const = default;
};

/// In order of precedence. The numbers are part of the wire and stored formats.
enum class Action : std::uint8_t {
  allow = 0,  ///< No other rule applies. The packet must still be a SYN or belong to a connection.
  drop = 1,
  limit = 2,  ///< Passes `rate_pps` packets a second at each site, over all sources that match.
  count = 3,  ///< Counted if it precedes the deciding rule, and otherwise without effect.
};

struct Rule {
  Match match;
  Action action = Action::drop;
  std::uint32_t rate_pps = 0;  ///< Above zero for Action::limit, and zero otherwise.

  /// A plain rule needs no more of a table than its prefix and action.
  [[nodiscard]] constexpr bool is_plain() const {
    return match.conditions.is_any() && action != Action::limit;
  }
  auto operator<=>(const Rule&) const = default;
};

/// Adds a rule or replaces the one with its Match. With `remove`, only rule.match has a meaning, and removing
/// what is absent does nothing. The changes of a version apply in order.
struct Change {
  Rule rule;
  bool remove = false;

  auto operator<=>(const Change&) const = default;
};

/// What every site's tables hold, in any mix of prefixes. The controllers refuse a change that would pass it.
struct Capacity {
  std::uint32_t rules = 1'250'000;
  std::uint32_t detailed_rules = 65'536;  ///< Those of `rules` that are not plain.
};
constexpr size_t kMaxRulesOnOnePrefix = 8;

}  // namespace seawall::rules
