// Keeps one side's table of IPv6 names, and its sieve, which core/ipv6_rule_lookup.hpp reads.
#pragma once

#include "filter/tables/line_writer.hpp"
#include "filter/tables/rule_codec.hpp"

namespace seawall::filter {

/// `Touch` is told the index of each line that changes.
template <class Touch>
class NameWriter {
 public:
  NameWriter(Memory memory, RulesWord shape, Touch touch)
      : memory_(memory),
        shape_(shape),
        side_(memory.state().geometry, shape),
        sieve_(memory.state().geometry, shape),
        touch_(touch) {}

  void prefetch(const Name& name) const {
    __builtin_prefetch(memory_.line(probe(name).line(side_.names())), 1);
    __builtin_prefetch(memory_.line(sieve_.provider_line(name.bits)), 1);
    __builtin_prefetch(memory_.line(sieve_.network_line(name.bits)), 1);
  }

  /// The prefix's key, or zero.
  [[nodiscard]] uint64_t find(const Name& name) const { return find_name(memory_, shape_, name); }

  /// The name must be absent. Returns zero if there is no room within kMaxProbes.
  uint64_t insert(const Name& name) {
    const Region names = side_.names();
    Probe search = probe(name);
    for (uint32_t step = 0; step < kMaxProbes; ++step, search.advance()) {
      const uint32_t index = search.line(names);
      NameLine& line = NameLine::in(*memory_.line(index));
      for (uint32_t slot = 0; slot < NameLine::kSlots; ++slot) {
        if (line.kinds[slot] != Name::none) continue;
        count_passing(memory_, names, probe(name), index, +1, touch_);
        line.bits[slot] = name.bits;
        line.kinds[slot] = static_cast<Name::Kind>(name.kind);
        touch_(index);
        return name_key(index - names.first, slot);
      }
    }
    return 0;
  }

  /// Call whenever the prefix's entry changes.
  void follow(uint64_t entry) {
    const uint64_t key = key_in(entry);
    line_of(key).rulings[key & 3] = is_plain_decider(entry) ? ruling_of(entry) : Ruling::none;
    touch_(index_of(key));
  }

  void erase(uint64_t key) {
    count_passing(memory_, side_.names(), probe(name_of(key)), index_of(key), -1, touch_);
    line_of(key).kinds[key & 3] = Name::none;
    touch_(index_of(key));
  }

  [[nodiscard]] Name name_of(uint64_t key) const {
    return {line_of(key).bits[key & 3], line_of(key).kinds[key & 3]};
  }

  /// Lets the sieve pass that prefix.
  void mark(uint64_t key) {
    const Name name = name_of(key);
    const Tier tier = tier_of(name);
    const uint64_t length = uint64_t{1} << (name.kind == Name::host ? 0 : 63 - length_of(name) % 64);
    const auto set = [&](uint32_t line, uint64_t digest, uint64_t byte) {
      const SievePlace place(secret(), digest);
      place.word(*memory_.line(line)) |= place.marks(byte);
      touch_(line);
    };
    const auto set_tier = [&](uint32_t line) {
      set(line, tier.digest(secret(), name.bits), length >> tier.shift());
    };
    const uint32_t provider = sieve_.provider_line(name.bits);
    if (tier.number < Sieve::kProvider.number) {
      set_tier(sieve_.wide_line(name.bits, tier));
    } else if (tier.number < Sieve::kNetwork.number) {
      set_tier(provider);
      if (name.is_part_of_provider()) set(provider, name.digest(secret()), 1);
    } else {
      set_tier(sieve_.network_line(name.bits));
      if (has_room(provider)) set_tier(provider);
    }
    uint64_t& in_use = tier.word_of(Lengths::in(*memory_.line(side_.lengths_line())));
    if ((in_use & length) != 0) return;
    in_use |= length;
    touch_(side_.lengths_line());
  }

 private:
  /// If not, it marks the provider's line as crowded.
  bool has_room(uint32_t index) {
    constexpr int kMostBits = 100;  // Of 512, at which one length in 130 passes by chance.
    Line& line = *memory_.line(index);
    if ((line.words[0] & Sieve::kCrowded) != 0) return false;
    int bits = 0;
    for (const uint64_t word : line.words) bits += std::popcount(word);
    if (bits < kMostBits) return true;
    line.words[0] |= Sieve::kCrowded;
    touch_(index);
    return false;
  }

  static Tier tier_of(const Name& name) { return {static_cast<uint32_t>(length_of(name)) / 8}; }
  [[nodiscard]] uint64_t secret() const { return memory_.state().geometry.secret; }
  [[nodiscard]] Probe probe(const Name& name) const { return {secret(), name.digest(secret())}; }
  [[nodiscard]] uint32_t index_of(uint64_t key) const {
    return side_.names().first + ((key ^ kIpv6Key) >> 2);
  }
  [[nodiscard]] NameLine& line_of(uint64_t key) const { return NameLine::in(*memory_.line(index_of(key))); }

  Memory memory_;
  RulesWord shape_;
  SideLayout side_;
  Sieve sieve_;
  Touch touch_;
};

}  // namespace seawall::filter
