// Finding the rule that decides a packet. tables/rule_writer.hpp keeps the tables.
//
//   source ─▶ coarse summary ─▶ fine summary ─▶ prefix table ─▶ details
//             a cell per /16    a cell per /20   an entry per    the rules with conditions
//                                                prefix          or a rate, in precedence
//
// A summary cell says which prefix lengths may cover the source, so most packets never reach the prefix
// table. A summary may say "maybe" too often, which costs only time.
//
// There are two whole copies. Packets read the side in force while the writer changes the other, and a commit
// swaps them. A lookup that a commit overtook may have read anything, so it is thrown away and done again.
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
constexpr uint32_t kPrefixValueBits = 31;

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
/// Names a count rule by its prefix and its detail, which is zero for a plain rule.
constexpr uint64_t count_key(uint64_t prefix, uint32_t detail) {
  return prefix << kPrefixValueBits | detail;
}

constexpr uint32_t side_of(uint64_t rules_word) {
  return rules_word >> kRuleFlagBits & 1;
}
constexpr Region on_side(uint32_t side_start, Region region) {
  return {side_start + region.first, region.count};
}

/// The low half of a summary cell has a bit for each prefix size. The high half has one for each sixteenth of
/// the cell's addresses in which a prefix of the fine summary lies.
constexpr uint32_t kCellsPerLine = 16;
constexpr uint32_t coarse_cell(uint32_t address) {
  return address >> 16;
}
constexpr uint32_t fine_cell(const Geometry& geometry, uint32_t address) {
  return address >> 12 & (geometry.fine_summary.count * kCellsPerLine - 1);
}
constexpr uint32_t coarse_part_bit(uint32_t address) {
  return 0x10000U << (address >> 12 & 15);
}
constexpr uint32_t fine_part_bit(uint32_t address) {
  return 0x10000U << (address >> 8 & 15);
}

/// A bit for each size of prefix that may cover `source`.
template <class Memory>
uint64_t candidate_sizes(const Memory& memory, uint64_t rules_word, uint32_t side_start, uint32_t source) {
  const Geometry& geometry = memory.state().geometry;
  const auto read = [&](Region summary, uint32_t cell) {
    const Line* line = memory.line(side_start + summary.first + cell / kCellsPerLine);
    return line == nullptr ? 0 : load(line->cells[cell % kCellsPerLine]);
  };
  const uint32_t coarse = read(geometry.coarse_summary, coarse_cell(source));
  const uint64_t sizes = (rules_word & kRuleOnEveryone) << 31 | coarse << 16;
  if ((coarse & coarse_part_bit(source)) == 0) return sizes;
  const uint32_t fine = read(geometry.fine_summary, fine_cell(geometry, source));
  return (fine & fine_part_bit(source)) == 0 ? sizes : sizes | (fine & 0xffff);
}

constexpr uint32_t kCountProbes = 4;
inline CountCell& count_cell(State& state, uint64_t key, uint32_t step) {
  const uint64_t home = scatter(state.geometry.secret, key) >> (64 - kCountCellBits);
  return state.scratch.counts[(home + step) & ((1U << kCountCellBits) - 1)];
}

inline void count_hit(State& state, uint64_t key) {
  uint64_t* packets = &state.scratch.uncounted_packets;
  for (uint32_t step = 0; step < kCountProbes; ++step) {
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
Decider consult_prefix(const Memory& memory, uint32_t side_start, uint64_t key, const Facts& facts) {
  const Geometry& geometry = memory.state().geometry;
  const uint64_t entry =
      find_entry<kPrefixValueBits>(memory, on_side(side_start, geometry.prefixes), key,
                                   [](uint32_t, uint32_t, uint64_t found) { return found; });
  uint32_t number = detail_of(entry);
#pragma nounroll
  for (uint32_t i = 0; i < kMaxDetailsOnOnePrefix && number != 0; ++i) {
    const Line* line = memory.line(side_start + geometry.details.first + number / kDetailsPerLine);
    if (line == nullptr) break;
    const Detail& detail = reinterpret_cast<const Detail*>(line)[number % kDetailsPerLine];
    if (detail.matches(facts)) {
      if (detail.ruling != Ruling::count) {
        return uint64_t{detail.rate_pps} << 32 | number << kRulingBits | static_cast<uint8_t>(detail.ruling);
      }
      count_hit(memory.state(), count_key(key, number));
    }
    number = detail.next;
  }
  if (ruling_of(entry) != Ruling::count) return static_cast<uint8_t>(ruling_of(entry));
  count_hit(memory.state(), count_key(key, 0));
  return 0;
}

/// Tries the prefixes of the given sizes, the smallest first.
template <class Memory>
Decider consult_prefixes(const Memory& memory, uint32_t side_start, uint32_t source, uint64_t sizes,
                         const Facts& facts) {
#pragma nounroll
  for (uint32_t i = 0; i <= 32 && sizes != 0; ++i, sizes &= sizes - 1) {
    const Decider decider = memory.consult_prefix(side_start, prefix_key(source, sizes & -sizes), facts);
    if (decider != 0) return decider;
  }
  return 0;
}

/// `facts_of()` is called only if some rule may match.
template <class Memory, class FactsOf>
Decider find_decider(const Memory& memory, uint32_t source, FactsOf facts_of) {
  constexpr int kAttempts = 3;
  const State& state = memory.state();
#pragma nounroll
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    const uint64_t rules_word = load(state.rules);
    if ((rules_word & kAnyRule) == 0) return 0;
    const uint32_t side_start = state.geometry.rule_sides[side_of(rules_word)].first;
    const uint64_t sizes = candidate_sizes(memory, rules_word, side_start, source);
    const Decider decider = sizes == 0 ? 0 : memory.consult_prefixes(side_start, source, sizes, facts_of());
    asm volatile("" ::: "memory");
    if (load(state.rules) == rules_word) return decider;
  }
  return static_cast<uint8_t>(Ruling::overtaken);
}

/// Charges a packet to a limit rule, which lets a tenth of a second's packets through in a burst.
template <class Memory>
bool within_limit(const Memory& memory, Decider decider, uint64_t now_ns) {
  constexpr uint32_t kMetersPerLine = 8;
  constexpr uint64_t kSecondNs = 1'000'000'000;
  const uint32_t number = detail_of(decider);
  const uint64_t rate_pps = decider >> 32;
  Line* line = memory.line(memory.state().geometry.rule_meters.first + number / kMetersPerLine);
  return line != nullptr && rate_pps != 0 &&
         charge(line->words[number % kMetersPerLine], {kSecondNs / rate_pps, kSecondNs / 10}, now_ns);
}

}  // namespace seawall::filter
