// Finding the rule that decides an IPv6 packet.
//
//   source ─▶ sieve ─▶ names ─▶ the prefix table and details of rule_lookup.hpp
//
// An IPv6 prefix is too long for an entry of the prefix table, so its key there is its place in a table of
// names. A name also repeats the ruling of a plain rule. The sieve is a Bloom filter that says which lengths
// are worth looking up. It tests a tier of eight lengths in one word, which it finds by their shortest
// prefix.
#pragma once

#include "filter/core/rule_lookup.hpp"

namespace seawall::filter {

/// An IPv6 prefix: its network bits, a one, and zeroes. A single address has no room for the one.
struct Name {
  enum Kind : uint8_t { none, network, host };

  Address bits;
  uint64_t kind = none;

  /// From /33 to /47. A tier's word stands for all that lies within its shortest prefix, and a provider's /32
  /// may have many clients and one such rule. So each of these also has a mark of its own in that line.
  [[nodiscard]] bool is_part_of_provider() const {
    return kind == network && bits.low == 0 && (bits.high & -bits.high & 0x7fff0000) != 0;
  }
  [[nodiscard]] uint64_t digest(uint64_t secret) const { return scatter(secret, bits.high) + bits.low; }
};

/// A set of prefix lengths, each as the place of the one in its Name.
struct [[gnu::may_alias]] Lengths {
  uint64_t high = 0;
  uint64_t low = 0;
  uint64_t host = 0;  ///< 1 or 0.

  static Lengths& in(Line& line) { return reinterpret_cast<Lengths&>(line); }

  [[nodiscard]] bool is_empty() const { return (high | low | host) == 0; }

  /// Removes the longest, and returns the prefix of that length around the address.
  Name take_longest(const Address& address) {
    const auto take = [](uint64_t& set, uint64_t bits) {
      const uint64_t one = set & -set;
      set ^= one;
      return (bits & -one) | one;
    };
    if (host == 0 && low == 0) return {{take(high, address.high), 0}, Name::network};
    if (host == 0) return {{address.high, take(low, address.low)}, Name::network};
    host = 0;
    return {address, Name::host};
  }
};

/// The lengths from 8 times its number on. The last has only /128.
struct Tier {
  static constexpr uint32_t kLast = 16;

  uint32_t number;

  /// The word of `lengths` that has this tier's byte, and how far up that lies.
  template <class Set>
  auto& word_of(Set& lengths) const {
    return number < 8 ? lengths.high : number < kLast ? lengths.low : lengths.host;
  }
  [[nodiscard]] uint32_t shift() const { return number == kLast ? 0 : 56 - number % 8 * 8; }

  /// Stands for the address's shortest prefix in this tier.
  [[nodiscard]] uint64_t digest(uint64_t secret, const Address& address) const {
    const uint64_t mask = number == kLast ? ~uint64_t{0} : ~uint64_t{0} << shift() << 8;
    return (number < 8 ? address.high & mask : scatter(secret, address.high) + (address.low & mask)) + number;
  }
};

/// Which line of the sieve has a tier's marks. A lookup usually misses the caches once, since all the tiers
/// within a /32 share a line. Those within a /48 share another too, which counts once the first is crowded.
struct Sieve {
  static constexpr Tier kProvider = {4};
  static constexpr Tier kNetwork = {6};
  /// In the first word of a provider's line. No mark uses that bit.
  static constexpr uint64_t kCrowded = uint64_t{1} << 63;

  Sieve(const Geometry& geometry, RulesWord word)
      : secret(geometry.secret),
        providers(SideLayout(geometry, word).sieve(0)),
        others(SideLayout(geometry, word).sieve(1)) {}

  [[nodiscard]] uint32_t provider_line(const Address& address) const {
    return Probe(secret, kProvider.digest(secret, address)).line(providers);
  }
  [[nodiscard]] uint32_t network_line(const Address& address) const {
    return Probe(secret, kNetwork.digest(secret, address)).line(others);
  }
  /// For tiers below /32. They have few marks, and keep to a part that stays in the caches.
  [[nodiscard]] uint32_t wide_line(const Address& address, Tier tier) const {
    return Probe(secret, tier.digest(secret, address)).line({others.first, others.count / 128 + 1});
  }

  uint64_t secret;
  Region providers;
  Region others;
};

/// Where one tier of an address, or one name, lies in its line: three times in one word.
class SievePlace {
 public:
  SievePlace(uint64_t secret, uint64_t digest) : hash_(scatter(secret, ~digest)) {}

  [[nodiscard]] uint64_t& word(Line& line) const { return line.words[hash_ >> 61]; }
  [[nodiscard]] uint64_t marks(uint64_t byte) const {
    return byte << shift(0) | byte << shift(1) | byte << shift(2);
  }
  [[nodiscard]] uint64_t sift(uint64_t word) const {
    return word >> shift(0) & word >> shift(1) & word >> shift(2) & 0xff;
  }

 private:
  [[nodiscard]] uint64_t shift(int which) const {
    return (hash_ >> (46 + 5 * which) & 31) + uint64_t{12} * which;
  }

  uint64_t hash_;
};

/// The lengths at which `source` may have rules. Unrolled, each tier's masks are constants.
template <class Memory>
Lengths candidate_lengths(const Memory& memory, RulesWord word, const Address& source) {
  const Sieve sieve(memory.state().geometry, word);
  Line* line = memory.line(sieve.provider_line(source));
  Line* head = memory.line(SideLayout(memory.state().geometry, word).lengths_line());
  if (line == nullptr || head == nullptr) return {};
  const bool is_crowded = (load(line->words[0]) & Sieve::kCrowded) != 0;
  const Lengths& in_use = Lengths::in(*head);
  Lengths found;
#pragma unroll
  for (uint32_t number = 0; number <= Tier::kLast; ++number) {
    const Tier tier = {number};
    if (number == Sieve::kNetwork.number && is_crowded) line = memory.line(sieve.network_line(source));
    if ((tier.word_of(in_use) >> tier.shift() & 0xff) == 0) continue;
    if (Line* own = number < Sieve::kProvider.number ? memory.line(sieve.wide_line(source, tier)) : line) {
      const SievePlace place(sieve.secret, tier.digest(sieve.secret, source));
      tier.word_of(found) |= place.sift(load(place.word(*own))) << tier.shift();
    }
  }
  return {found.high & in_use.high, found.low & in_use.low, found.host & in_use.host};
}

/// A line of the table of names, which is probed like those of line_table.hpp.
struct [[gnu::may_alias]] NameLine {
  static constexpr uint32_t kSlots = 3;

  Address bits[kSlots];
  Name::Kind kinds[4];
  Ruling rulings[4];  ///< Allow or drop if that is all that the prefix's rules say, and otherwise none.
  uint64_t passed;

  static NameLine& in(Line& line) { return reinterpret_cast<NameLine&>(line); }

  /// kSlots if it is not here. Which slot holds it cannot be predicted, so nothing branches on that.
  [[nodiscard]] uint64_t slot_of(const Name& name) const {
    uint64_t found = kSlots;
#pragma unroll
    for (uint64_t slot = 0; slot < kSlots; ++slot) {
      const uint64_t difference = (load(bits[slot].high) ^ name.bits.high) |
                                  (load(bits[slot].low) ^ name.bits.low) | (load(kinds[slot]) ^ name.kind);
      found ^= (opaque(static_cast<int64_t>((difference - 1) & opaque(~difference))) >> 63) & (kSlots ^ slot);
    }
    return opaque(found) & 3;
  }
  [[nodiscard]] bool was_passed_by(const Probe& probe) const {
    return (load(passed) >> probe.passed_shift() & 0xff) != 0;
  }
};
static_assert(sizeof(NameLine) == sizeof(Line));

/// `line` counts from the start of the names, so a prefix has the same key in both sides.
constexpr uint64_t name_key(uint32_t line, uint32_t slot) {
  return kIpv6Key | uint64_t{line} << 2 | slot;
}

/// The prefix's key, or zero if it has no rules.
template <class Memory>
uint64_t find_name(const Memory& memory, RulesWord word, const Name& name) {
  const Geometry& geometry = memory.state().geometry;
  const Region names = SideLayout(geometry, word).names();
  Probe probe(geometry.secret, name.digest(geometry.secret));
#pragma nounroll
  for (uint64_t step = 0; step < kMaxProbes; step = opaque(step + 1), probe.advance()) {
    Line* line = memory.line(probe.line(names));
    if (line == nullptr) break;
    const uint64_t slot = NameLine::in(*line).slot_of(name);
    if (slot != NameLine::kSlots) return name_key(probe.line(names) - names.first, slot);
    if (!NameLine::in(*line).was_passed_by(probe)) break;
  }
  return 0;
}

/// The long way: tries every length that the sieve lets through, the longest first.
template <class Memory>
Decider search_rules(const Memory& memory, RulesWord word, const Address& source, const Facts& facts) {
  Lengths lengths = candidate_lengths(memory, word, source);
#pragma nounroll
  for (uint64_t step = 0; step <= 128 && !lengths.is_empty(); step = opaque(step + 1)) {
    const uint64_t key = memory.find_name(word, lengths.take_longest(source));
    if (const Decider decider = key == 0 ? 0 : memory.consult_prefix(word, key, facts)) return decider;
  }
  return 0;
}

constexpr Decider kUndecided = static_cast<uint8_t>(Ruling::overtaken);

/// The short way: usually the sieve lets nothing through, or one prefix that its home line settles.
template <class Memory>
Decider find_plain_decider(const Memory& memory, RulesWord word, const Address& source) {
  Lengths lengths = candidate_lengths(memory, word, source);
  if (lengths.is_empty()) return 0;
  const Name name = lengths.take_longest(source);
  const Geometry& geometry = memory.state().geometry;
  const SideLayout side(geometry, word);
  const uint64_t digest = name.digest(geometry.secret);
  const Probe probe(geometry.secret, digest);
  if (Line* own =
          name.is_part_of_provider() ? memory.line(Sieve(geometry, word).provider_line(source)) : nullptr) {
    const SievePlace place(geometry.secret, digest);
    if ((place.sift(load(place.word(*own))) & 1) == 0) return lengths.is_empty() ? 0 : kUndecided;
  }
  Line* home = memory.line(probe.line(side.names()));
  if (home == nullptr) return kUndecided;
  const NameLine& line = NameLine::in(*home);
  const uint64_t slot = line.slot_of(name);
  if (slot == NameLine::kSlots) return lengths.is_empty() && !line.was_passed_by(probe) ? 0 : kUndecided;
  const Ruling ruling = load(line.rulings[slot]);
  return ruling == Ruling::none ? kUndecided : static_cast<uint8_t>(ruling);
}

/// `facts_of()` is called only if the short way does not do.
template <class Memory, class FactsOf>
Decider find_decider(const Memory& memory, const Address& source, FactsOf facts_of) {
  const RulesWord word = rules_in_force(memory.state());
  if (!word.has(RulesWord::kAnyIpv6Rule)) return 0;
  const Decider decider = find_plain_decider(memory, word, source);
  return decider != kUndecided && still_holds(memory.state(), word)
             ? decider
             : memory.search_latest(source, facts_of());
}

/// The long way, and again after a commit.
template <class Memory>
Decider search_latest(const Memory& memory, const Address& source, const Facts& facts) {
#pragma nounroll
  for (uint64_t attempt = 0; attempt < 3; attempt = opaque(attempt + 1)) {
    const RulesWord word = rules_in_force(memory.state());
    const Decider decider = memory.search_rules(word, source, facts);
    if (still_holds(memory.state(), word)) return decider;
  }
  return static_cast<uint8_t>(Ruling::overtaken);
}

}  // namespace seawall::filter
