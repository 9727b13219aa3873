// Finding the rule that decides an IPv6 packet.
//
//   source ─▶ sieve ─▶ names ─▶ the prefix table and details of rule_lookup.hpp
//
// An IPv6 prefix is too long for an entry of the prefix table, so its key there is its place in a table of
// names. The sieve is a Bloom filter that says which lengths are worth looking up. It tests a tier of eight
// lengths in one word, which it finds by the shortest prefix of that tier.
#pragma once

#include "filter/core/rule_lookup.hpp"

namespace seawall::filter {

struct Ipv6Prefix {
  Address network;
  uint32_t length = 0;

  static Ipv6Prefix around(const Address& address, uint32_t length) {
    const uint64_t mask = ~(~uint64_t{0} >> length % 64);
    if (length < 64) return {{address.high & mask, 0}, length};
    return {{address.high, length < 128 ? address.low & mask : address.low}, length};
  }

  [[nodiscard]] uint64_t digest(uint64_t secret) const {
    return (length < 64 ? network.high : scatter(secret, network.high) + network.low) + length;
  }
};

constexpr uint32_t kLengthsInTier = 8;
constexpr uint32_t kTiers = 128 / kLengthsInTier + 1;

/// Which lengths have had a rule since the sieve was last drawn.
struct [[gnu::may_alias]] LengthsInUse {
  uint32_t tiers;           ///< A bit for each.
  uint8_t lengths[kTiers];  ///< Likewise, in each tier.

  static LengthsInUse& in(Line& line) { return reinterpret_cast<LengthsInUse&>(line); }
};

/// The tiers within a /32, and those within a /48, share a line of the sieve, so a lookup has few cache
/// misses. This is the first tier of that line.
constexpr uint32_t first_in_line(uint32_t tier) {
  return tier < 4 ? tier : tier < 6 ? 4 : 6;
}

inline uint32_t sieve_line(uint64_t secret, Region sieve, const Address& address, uint32_t tier) {
  return Probe(secret, Ipv6Prefix::around(address, first_in_line(tier) * kLengthsInTier).digest(secret))
      .line(sieve);
}

/// Where one tier of an address lies in its line: three times in one word.
class SievePlace {
 public:
  SievePlace(uint64_t secret, const Address& address, uint32_t tier)
      : hash_(scatter(secret, ~Ipv6Prefix::around(address, tier * kLengthsInTier).digest(secret))) {}

  [[nodiscard]] uint64_t& word(Line& line) const { return line.words[hash_ >> 61]; }
  /// `lengths` has a bit for each in the tier, as has the lowest byte of sift().
  [[nodiscard]] uint64_t marks(uint64_t lengths) const {
    return lengths << shift(0) | lengths << shift(1) | lengths << shift(2);
  }
  [[nodiscard]] uint64_t sift(uint64_t word) const {
    return word >> shift(0) & word >> shift(1) & word >> shift(2);
  }

 private:
  [[nodiscard]] uint64_t shift(int which) const {
    return (hash_ >> (46 + 5 * which) & 31) + uint64_t{12} * which;
  }

  uint64_t hash_;
};

/// The longest tier below `end` in which `source` may have rules: its number, and then a byte of its lengths.
/// Zero if there is none. Unrolled, each tier's masks are constants.
template <class Memory>
uint32_t next_tier(const Memory& memory, RulesWord word, const Address& source, uint32_t end) {
  const uint64_t secret = memory.state().geometry.secret;
  const SideLayout side(memory.state().geometry, word);
  Line* head = memory.line(side.lengths_line());
  if (head == nullptr) return 0;
  const LengthsInUse& in_use = LengthsInUse::in(*head);
  const uint32_t tiers = load(in_use.tiers) & ((1U << end % 32) - 1);
  const Region sieve = side.sieve();
  uint32_t last = kTiers;
#pragma unroll
  for (int lines = 0; lines < 6; ++lines) {
    const uint32_t first = first_in_line(last - 1);
    const bool is_in_use = (tiers & ((1U << last) - (1U << first))) != 0;
    if (Line* line = is_in_use ? memory.line(sieve_line(secret, sieve, source, first)) : nullptr) {
#pragma unroll
      for (uint32_t tier = kTiers; tier-- > 0;) {
        if (tier < first || tier >= last || (tiers >> tier & 1) == 0) continue;
        const SievePlace place(secret, source, tier);
        const uint32_t lengths = place.sift(load(place.word(*line))) & load(in_use.lengths[tier]);
        if (lengths != 0) return tier << 8 | lengths;
      }
    }
    last = first;
  }
  return 0;
}

/// A line of the table of names, which is probed like those of line_table.hpp.
struct [[gnu::may_alias]] NameLine {
  static constexpr uint32_t kSlots = 3;

  Address networks[kSlots];
  uint8_t lengths[8];  ///< Plus one. Zero is a free slot.
  uint64_t passed;

  static NameLine& in(Line& line) { return reinterpret_cast<NameLine&>(line); }
};
static_assert(sizeof(NameLine) == sizeof(Line));

/// `line` counts from the start of the names, so a prefix has the same key in both sides.
constexpr uint64_t name_key(uint32_t line, uint32_t slot) {
  return kIpv6Key | uint64_t{line} << 2 | slot;
}

/// The prefix's key, or zero if it has no rules.
template <class Memory>
uint64_t find_name(const Memory& memory, RulesWord word, const Ipv6Prefix& prefix) {
  const Geometry& geometry = memory.state().geometry;
  const Region names = SideLayout(geometry, word).names();
  Probe probe(geometry.secret, prefix.digest(geometry.secret));
#pragma nounroll
  for (uint64_t step = 0; step < kMaxProbes; step = opaque(step + 1), probe.advance()) {
    Line* found = memory.line(probe.line(names));
    if (found == nullptr) break;
    const NameLine& line = NameLine::in(*found);
#pragma unroll
    for (uint32_t slot = 0; slot < NameLine::kSlots; ++slot) {
      const uint64_t difference = (load(line.networks[slot].high) ^ prefix.network.high) |
                                  (load(line.networks[slot].low) ^ prefix.network.low) |
                                  (load(line.lengths[slot]) ^ (prefix.length + 1));
      if (opaque(difference) == 0) return name_key(probe.line(names) - names.first, slot);
    }
    if ((load(line.passed) >> probe.passed_shift() & 0xff) == 0) break;
  }
  return 0;
}

/// Tries some lengths of a tier, the longest first. `lengths` is from next_tier().
template <class Memory>
Decider consult_tier(const Memory& memory, RulesWord word, const Address& source, uint32_t lengths,
                     const Facts& facts) {
#pragma nounroll
  for (uint64_t step = kLengthsInTier; step-- > 0;) {
    if ((lengths >> step & 1) == 0) continue;
    const uint64_t key =
        memory.find_name(word, Ipv6Prefix::around(source, (lengths >> 8) * kLengthsInTier + step));
    if (const Decider decider = key == 0 ? 0 : memory.consult_prefix(word, key, facts)) return decider;
  }
  return 0;
}

/// Tries each tier from that of `lengths` on. After a commit it starts again.
template <class Memory>
Decider search_rules(const Memory& memory, RulesWord word, const Address& source, uint32_t lengths,
                     const Facts& facts) {
#pragma nounroll
  for (uint64_t step = 0; step < uint64_t{3} * (kTiers + 1); step = opaque(step + 1)) {
    const Decider decider = lengths == 0 ? 0 : memory.consult_tier(word, source, lengths, facts);
    uint32_t end = lengths >> 8;
    if (!still_holds(memory.state(), word)) {
      word = rules_in_force(memory.state());
      end = kTiers;
    } else if (decider != 0 || lengths == 0) {
      return decider;
    }
    lengths = memory.next_tier(word, source, end);
  }
  return static_cast<uint8_t>(Ruling::overtaken);
}

/// `facts_of()` is called only if the sieve lets something through.
template <class Memory, class FactsOf>
Decider find_decider(const Memory& memory, const Address& source, FactsOf facts_of) {
  const RulesWord word = rules_in_force(memory.state());
  if (!word.has(RulesWord::kAnyIpv6Rule)) return 0;
  const uint32_t lengths = memory.next_tier(word, source, kTiers);
  if (lengths == 0 && still_holds(memory.state(), word)) return 0;
  return memory.search_rules(word, source, lengths, facts_of());
}

}  // namespace seawall::filter
