// Finding the rule that decides an IPv4 packet, and what IPv6 shares of that. tables/rule_writer.hpp keeps
// the tables.
//
//   source ─▶ atlas ─▶ summaries ─▶ prefix table ─▶ details
//
// The atlas has a cell for each /24, and settles nearly every packet in one read. Where it cannot, the
// source's own address is looked up in the prefix table. Failing that, a cell of the coarse summary (for each
// /16) and one of the fine (for each /20) say which wider prefixes may cover it. They may say "maybe" too
// often, which costs only time. A prefix's entry leads to its details: the rules with conditions or a rate,
// in order of precedence.
//
// All but the atlas is there twice. Packets read the side in force while the writer changes the other, and a
// commit swaps them. Packets then do without the atlas until it has caught up. A lookup that a commit
// overtook may have read anything, so it is thrown away and done again.
#pragma once

#include "filter/core/line_table.hpp"
#include "filter/core/meter.hpp"

namespace seawall::filter {

/// rules::Action, plus one.
enum class Ruling : uint8_t { none, allow, drop, limit, count, overtaken };

/// All that a rule can see of a packet, besides its source.
struct Facts {
  uint16_t source_port;
  uint16_t destination_port;
  uint16_t length;
  uint8_t protocol;
  uint8_t ttl;
  uint8_t tcp_flags;
  uint8_t traits;
};
constexpr uint8_t kHasPorts = 1;
constexpr uint8_t kHasTcpFlags = 2;
constexpr uint8_t kIsFragment = 4;
constexpr uint8_t kIsWhole = 8;

template <class Number>
struct Between {
  Number low;
  Number high;

  [[nodiscard]] bool holds(Number value) const { return low <= value && value <= high; }
};

/// A rule with conditions or a rate. Details are numbered from 1.
struct [[gnu::may_alias]] alignas(32) Detail {
  uint32_t next;  ///< On the same prefix, or zero.
  uint32_t rate_pps;
  Between<uint16_t> source_port;
  Between<uint16_t> destination_port;
  Between<uint16_t> length;
  Between<uint8_t> protocol;
  Between<uint8_t> ttl;
  Masked<uint8_t> tcp_flags;
  uint8_t needed_traits;
  Ruling ruling;

  [[nodiscard]] bool matches(const Facts& facts) const {
    return (facts.traits & needed_traits) == needed_traits && protocol.holds(facts.protocol) &&
           destination_port.holds(facts.destination_port) && source_port.holds(facts.source_port) &&
           length.holds(facts.length) && ttl.holds(facts.ttl) &&
           (tcp_flags.mask == 0 || tcp_flags.matches(facts.tcp_flags));
  }
};
constexpr uint32_t kDetailsPerLine = sizeof(Line) / sizeof(Detail);
constexpr uint32_t kMaxDetailsOnOnePrefix = 8;

/// A prefix's entry is its key, the number of its first detail, and the ruling of its plain rule.
constexpr uint32_t kRulingBits = 3;
constexpr uint32_t kPrefixValueBits = 30;
/// No key of an IPv4 prefix has this bit.
constexpr uint64_t kIpv6Key = uint64_t{1} << 33;

/// `size` is the number of addresses in the prefix. The key is its network bits, a one, and zeroes.
constexpr uint64_t prefix_key(uint32_t address, uint64_t size) {
  return (address & -size) << 1 | size;
}
constexpr Ruling ruling_of(uint64_t entry) {
  return static_cast<Ruling>(entry & ((1U << kRulingBits) - 1));
}
constexpr uint32_t detail_of(uint64_t entry) {
  return (entry & ((1U << kPrefixValueBits) - 1)) >> kRulingBits;
}
constexpr bool is_plain_decider(uint64_t entry) {
  static_assert(static_cast<int>(Ruling::allow) == 1 && static_cast<int>(Ruling::drop) == 2);
  return (entry & ((1U << kPrefixValueBits) - 1)) - 1 < 2;
}
/// Names a count rule by its prefix and its detail, which is zero for a plain rule.
constexpr uint64_t count_key(uint64_t prefix, uint32_t detail) {
  return prefix << kPrefixValueBits | detail;
}

inline RulesWord rules_in_force(const State& state) {
  return {load(state.rules)};
}

/// What the rules, but for those on 0.0.0.0/0, mean for a whole /24. All but `mixed` are Rulings.
enum class Shade : uint8_t { clear, allow, drop, mixed };

/// Two bits for each /24.
struct Atlas {
  static constexpr int kCellBits = 8;
  static constexpr uint32_t kCellsPerWord = 32;
  static constexpr uint32_t kWordsPerLine = 8;
  static constexpr uint32_t kWords = (1U << (32 - kCellBits)) / kCellsPerWord;

  static uint32_t word_of(uint32_t address) { return (address >> kCellBits) / kCellsPerWord; }
  static uint32_t shift_of(uint32_t address) { return (address >> kCellBits) % kCellsPerWord * 2; }
  static uint32_t line_of(const Geometry& geometry, uint32_t address) {
    return geometry.atlas.first + word_of(address) / kWordsPerLine;
  }
};

template <class Memory>
Shade shade_at(const Memory& memory, RulesWord word, uint32_t source) {
  if (!word.has(RulesWord::kAtlasIsCurrent)) return Shade::mixed;
  const Line* line = memory.line(Atlas::line_of(memory.state().geometry, source));
  if (line == nullptr) return Shade::mixed;
  const uint64_t cells = load(line->words[Atlas::word_of(source) % Atlas::kWordsPerLine]);
  return static_cast<Shade>(cells >> Atlas::shift_of(source) & 3);
}

/// Where things lie in the side that a RulesWord names.
///
/// A coarse cell has a bit for each prefix length from /16 to /1. The low half of a fine cell has one for
/// each from /31 to /17, and its high half has one for each /24 that such a prefix touches.
class SideLayout {
 public:
  static constexpr uint32_t kCoarseCellsPerLine = 32;
  static constexpr uint32_t kFineCellsPerLine = 16;

  SideLayout(const Geometry& geometry, RulesWord word)
      : geometry_(geometry), word_(word), start_(geometry.rule_sides[word.side()].first) {}

  [[nodiscard]] uint32_t coarse_line(uint32_t address) const {
    return start_ + geometry_.coarse_summary.first + (address >> 16) / kCoarseCellsPerLine;
  }
  [[nodiscard]] uint32_t fine_line(uint32_t address) const {
    const uint32_t mask = (geometry_.fine_summary.count - 1) >> word_.fine_shrink();
    return start_ + geometry_.fine_summary.first + ((address >> 12) / kFineCellsPerLine & mask);
  }
  [[nodiscard]] Region prefixes() const {
    return {start_ + geometry_.prefixes.first, geometry_.prefixes.count >> word_.shrink()};
  }
  [[nodiscard]] uint32_t lengths_line() const { return start_ + geometry_.ipv6_lengths.first; }
  [[nodiscard]] Region sieve(uint32_t half) const {
    const uint32_t lines = geometry_.sieve.count / 2;
    return {start_ + geometry_.sieve.first + half * lines, ((lines - 1) >> word_.fine_shrink()) + 1};
  }
  [[nodiscard]] Region names() const { return {start_ + geometry_.names.first, geometry_.names.count}; }
  [[nodiscard]] uint32_t detail_line(uint32_t number) const {
    return start_ + geometry_.details.first + number / kDetailsPerLine;
  }

  static uint16_t& coarse_cell(Line& line, uint32_t address) {
    return line.coarse_cells[(address >> 16) % kCoarseCellsPerLine];
  }
  static uint32_t& fine_cell(Line& line, uint32_t address) {
    return line.fine_cells[(address >> 12) % kFineCellsPerLine];
  }
  static uint32_t part_shift(uint32_t address) { return 16 + (address >> 8 & 15); }
  static Detail& detail(Line& line, uint32_t number) {
    return reinterpret_cast<Detail*>(&line)[number % kDetailsPerLine];
  }

 private:
  const Geometry& geometry_;
  RulesWord word_;
  uint32_t start_;
};

inline uint64_t size_of_everyone(RulesWord word) {
  return (word.bits & RulesWord::kRuleOnEveryone) << 31;
}

/// A bit for each size of prefix, above 1, that may cover `source`. No branch depends on the cells, so their
/// reads overlap.
template <class Memory>
uint64_t candidate_sizes(const Memory& memory, RulesWord word, uint32_t source) {
  const SideLayout side(memory.state().geometry, word);
  uint64_t sizes = size_of_everyone(word);
  if (Line* line = memory.line(side.fine_line(source))) {
    const uint32_t cell = load(SideLayout::fine_cell(*line, source));
    sizes |= cell & opaque(cell >> SideLayout::part_shift(source) & 1) * 0xffff;
  }
  if (Line* line = word.has(RulesWord::kAnyCoarseRule) ? memory.line(side.coarse_line(source)) : nullptr) {
    sizes |= uint64_t{load(SideLayout::coarse_cell(*line, source))} << 16;
  }
  return sizes;
}

/// A rule takes the first free cell of its own sequence. The stride is odd, so no cell comes twice.
inline CountCell& count_cell(State& state, uint64_t key, uint32_t step) {
  // One round is nearly linear in these keys, so some secrets would crowd related prefixes together.
  const uint64_t hash = scatter(state.geometry.secret, scatter(state.geometry.secret, key));
  const uint64_t stride = hash >> 32 | 1;
  return state.scratch.counts[((hash >> (64 - kCountCellBits)) + step * stride) % (1U << kCountCellBits)];
}

inline void count_hit(State& state, uint64_t key) {
  uint64_t* packets = &state.scratch.uncounted_packets;
#pragma nounroll
  for (uint32_t step = 0; step < kMaxProbes; ++step) {
    CountCell& cell = count_cell(state, key, step);
    uint64_t owner = load(cell.rule);
    if (owner == 0) owner = __sync_val_compare_and_swap(&cell.rule, 0, key);
    if (owner == 0 || owner == key) {
      packets = &cell.packets;
      break;
    }
  }
  __atomic_fetch_add(packets, 1, __ATOMIC_RELAXED);
}

/// A deciding rule in one word, as an entry holds it, with a limit's rate in the upper half. Zero is none.
using Decider = uint64_t;

/// Tries the rules on one prefix, and counts the count rules that come before the decider.
template <class Memory>
Decider consult_prefix(const Memory& memory, RulesWord word, uint64_t key, const Facts& facts) {
  const SideLayout side(memory.state().geometry, word);
  const uint64_t entry = find_entry<kPrefixValueBits>(memory, side.prefixes(), key, kWholeEntry);
  uint32_t number = detail_of(entry);
#pragma nounroll
  for (uint32_t i = 0; i < kMaxDetailsOnOnePrefix && number != 0; ++i) {
    Line* line = memory.line(side.detail_line(number));
    if (line == nullptr) break;
    const Detail& detail = SideLayout::detail(*line, number);
    if (detail.matches(facts)) {
      if (detail.ruling != Ruling::count) {
        return uint64_t{detail.rate_pps} << 32 | number << kRulingBits | static_cast<uint8_t>(detail.ruling);
      }
      memory.count_hit(count_key(key, number));
    }
    number = detail.next;
  }
  if (ruling_of(entry) != Ruling::count) return static_cast<uint8_t>(ruling_of(entry));
  memory.count_hit(count_key(key, 0));
  return 0;
}

/// Whether all that was read since `word` belongs to its version.
inline bool still_holds(const State& state, RulesWord word) {
  asm volatile("" ::: "memory");
  return rules_in_force(state).commits() == word.commits();
}

/// The long way: tries the prefixes of the given sizes, the smallest first. After a commit it tries all.
template <class Memory>
Decider search_rules(const Memory& memory, RulesWord word, uint32_t source, uint64_t sizes,
                     const Facts& facts) {
  // Enough for three attempts. It is one loop because verifiers lose count of an outer one.
  constexpr uint64_t kSteps = uint64_t{3} * 33;
#pragma nounroll
  for (uint64_t step = 0; step < kSteps; step = opaque(step + 1)) {
    const Decider decider =
        sizes == 0 ? 0 : memory.consult_prefix(word, prefix_key(source, sizes & -sizes), facts);
    sizes &= sizes - 1;
    if (!still_holds(memory.state(), word)) {
      word = rules_in_force(memory.state());
      sizes = candidate_sizes(memory, word, source) | 1;
    } else if (decider != 0 || sizes == 0) {
      return decider;
    }
  }
  return static_cast<uint8_t>(Ruling::overtaken);
}

/// The short way: the usual answer is in the atlas, or is a plain rule in its home line. Otherwise it leaves
/// the sizes of prefix that are still to be tried.
template <class Memory>
Decider find_plain_decider(const Memory& memory, RulesWord word, uint32_t source, uint64_t& sizes) {
  const Shade shade = shade_at(memory, word, source);
  if (shade == Shade::clear) sizes = size_of_everyone(word);
  if (shade != Shade::mixed) return static_cast<uint8_t>(shade);

  const Region prefixes = SideLayout(memory.state().geometry, word).prefixes();
  const uint64_t host = glance<kPrefixValueBits>(memory, prefixes, prefix_key(source, 1));
  if (is_plain_decider(host)) return static_cast<uint8_t>(ruling_of(host));
  uint64_t candidates = candidate_sizes(memory, word, source);
  if (host != 0) candidates |= 1;
  if (candidates == 0) return 0;
  const uint64_t narrowest =
      glance<kPrefixValueBits>(memory, prefixes, prefix_key(source, candidates & -candidates));
  if (is_plain_decider(narrowest)) return static_cast<uint8_t>(ruling_of(narrowest));
  sizes = narrowest == 0 ? candidates & (candidates - 1) : candidates;
  return 0;
}

/// `facts_of()` is called only if the short way does not do.
template <class Memory, class FactsOf>
Decider find_decider(const Memory& memory, uint32_t source, FactsOf facts_of) {
  const RulesWord word = rules_in_force(memory.state());
  if (!word.has(RulesWord::kAnyRule)) return 0;
  uint64_t sizes = 0;
  const Decider decider = find_plain_decider(memory, word, source, sizes);
  if (sizes == 0 && still_holds(memory.state(), word)) return decider;
  return memory.search_rules(word, source, sizes, facts_of());
}

/// Charges a packet to a limit rule, which lets a tenth of a second's packets through in a burst.
template <class Memory>
bool within_limit(const Memory& memory, Decider decider, uint64_t now_ns) {
  constexpr uint32_t kMetersPerLine = 8;
  constexpr uint64_t kSecondNs = 1'000'000'000;
  const uint32_t number = detail_of(decider);
  const uint64_t rate_pps = decider >> 32;
  Line* line = memory.line(memory.state().geometry.rule_meters.first + number / kMetersPerLine);
  const uint64_t machines = memory.state().policy.siblings + 1;
  return line != nullptr && rate_pps != 0 &&
         charge(line->words[number % kMetersPerLine], {machines * kSecondNs / rate_pps, kSecondNs / 10},
                now_ns);
}

}  // namespace seawall::filter
