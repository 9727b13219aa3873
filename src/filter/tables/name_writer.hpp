// Keeps one side's table of IPv6 names, and its sieve, which core/ipv6_rule_lookup.hpp reads.
#pragma once

#include "filter/core/ipv6_rule_lookup.hpp"
#include "filter/tables/line_writer.hpp"

namespace seawall::filter {

/// `Touch` is told the index of each line that changes.
template <class Touch>
class NameWriter {
 public:
  NameWriter(Memory memory, RulesWord shape, Touch touch)
      : memory_(memory), shape_(shape), side_(memory.state().geometry, shape), touch_(touch) {}

  void prefetch(const Ipv6Prefix& prefix) const {
    __builtin_prefetch(memory_.line(probe(prefix).line(side_.names())), 1);
    __builtin_prefetch(memory_.line(sieve_line_of(prefix)), 1);
  }

  /// The prefix's key, or zero.
  [[nodiscard]] uint64_t find(const Ipv6Prefix& prefix) const { return find_name(memory_, shape_, prefix); }

  /// The prefix must be absent. Returns zero if there is no room within kMaxProbes.
  uint64_t insert(const Ipv6Prefix& prefix) {
    const Region names = side_.names();
    Probe search = probe(prefix);
    for (uint32_t step = 0; step < kMaxProbes; ++step, search.advance()) {
      const uint32_t index = search.line(names);
      NameLine& line = NameLine::in(*memory_.line(index));
      for (uint32_t slot = 0; slot < NameLine::kSlots; ++slot) {
        if (line.lengths[slot] != 0) continue;
        count_passing(memory_, names, probe(prefix), index, +1, touch_);
        line.networks[slot] = prefix.network;
        line.lengths[slot] = prefix.length + 1;
        touch_(index);
        return name_key(index - names.first, slot);
      }
    }
    return 0;
  }

  void erase(uint64_t key) {
    count_passing(memory_, side_.names(), probe(prefix_of(key)), line_of(key), -1, touch_);
    NameLine::in(*memory_.line(line_of(key))).lengths[key & 3] = 0;
    touch_(line_of(key));
  }

  [[nodiscard]] Ipv6Prefix prefix_of(uint64_t key) const {
    const NameLine& line = NameLine::in(*memory_.line(line_of(key)));
    return {line.networks[key & 3], line.lengths[key & 3] - 1U};
  }

  /// Lets the sieve pass that prefix.
  void mark(uint64_t key) {
    const Ipv6Prefix prefix = prefix_of(key);
    const uint32_t tier = prefix.length / kLengthsInTier;
    const uint32_t length = 1U << prefix.length % kLengthsInTier;
    const SievePlace place(secret(), prefix.network, tier);
    place.word(*memory_.line(sieve_line_of(prefix))) |= place.marks(length);
    touch_(sieve_line_of(prefix));
    LengthsInUse& in_use = LengthsInUse::in(*memory_.line(side_.lengths_line()));
    if ((in_use.lengths[tier] & length) != 0) return;
    in_use.lengths[tier] |= length;
    in_use.tiers |= 1U << tier;
    touch_(side_.lengths_line());
  }

 private:
  [[nodiscard]] uint64_t secret() const { return memory_.state().geometry.secret; }
  [[nodiscard]] Probe probe(const Ipv6Prefix& prefix) const { return {secret(), prefix.digest(secret())}; }
  [[nodiscard]] uint32_t sieve_line_of(const Ipv6Prefix& prefix) const {
    return sieve_line(secret(), side_.sieve(), prefix.network, prefix.length / kLengthsInTier);
  }
  [[nodiscard]] uint32_t line_of(uint64_t key) const { return side_.names().first + ((key ^ kIpv6Key) >> 2); }

  Memory memory_;
  RulesWord shape_;
  SideLayout side_;
  Touch touch_;
};

}  // namespace seawall::filter
