// Reading a hash table of 64-bit entries, seven to a cache line. Flows and rule prefixes both live in one.
//
// An entry whose home line is full is displaced to the next line of its own probe sequence, and leaves a
// count in each line that it passed. So nearly every lookup reads one line, and since no entry ever moves, a
// reader needs no lock. tables/line_writer.hpp is the other half.
#pragma once

#include "filter/core/layout.hpp"

namespace seawall::filter {

constexpr uint32_t kLineSlots = 7;
/// The last word of a line is eight one-byte counts of the entries that passed it, split by hash.
constexpr uint32_t kPassedWord = 7;
constexpr uint32_t kMaxProbes = 32;

class Probe {
 public:
  Probe(uint64_t secret, uint64_t key) : hash_(scatter(secret, key)) {}

  [[nodiscard]] uint32_t line(Region table) const {
    return table.first + ((hash_ >> 32) * table.count >> 32);
  }
  [[nodiscard]] uint32_t passed_shift() const { return hash_ >> 24 & 56; }
  /// Fifteen bits that decide neither of those.
  [[nodiscard]] uint32_t spare_bits() const { return hash_ >> 12; }
  void advance() { hash_ = hash_ * 0xd1342543de82ef95 + 1; }

 private:
  uint64_t hash_;
};

/// Calls `found(line index, slot, entry)` for the entry whose bits above `kValueBits` are `key`, which is not
/// zero, and returns its result. Without such an entry it returns zero.
template <uint32_t kValueBits, class Memory, class Found>
uint64_t find_entry(const Memory& memory, Region table, uint64_t key, Found found) {
  Probe probe(memory.state().geometry.secret, key);
#pragma nounroll
  for (uint32_t step = 0; step < kMaxProbes; ++step) {
    const Line* line = memory.line(probe.line(table));
    if (line == nullptr) break;
#pragma unroll
    for (uint32_t slot = 0; slot < kLineSlots; ++slot) {
      const uint64_t entry = load(line->words[slot]);
      if (entry >> kValueBits == key) return found(probe.line(table), slot, entry);
    }
    if ((load(line->words[kPassedWord]) >> probe.passed_shift() & 0xff) == 0) break;
    probe.advance();
  }
  return 0;
}

constexpr auto kWholeEntry = [](uint32_t /*line*/, uint32_t /*slot*/, uint64_t entry) { return entry; };

/// Looks only in `key`'s home line, and returns the value bits of its entry, or zero. The bits above those
/// are set if the entry may have been displaced. Which slot holds it cannot be predicted, so nothing branches
/// on that.
template <uint32_t kValueBits, class Memory>
uint64_t glance(const Memory& memory, Region table, uint64_t key) {
  const Probe probe(memory.state().geometry.secret, key);
  const Line* line = memory.line(probe.line(table));
  if (line == nullptr) return 0;
  uint64_t value = (load(line->words[kPassedWord]) >> probe.passed_shift() & 0xff) << kValueBits;
  const uint64_t wanted = opaque(key << kValueBits);
#pragma unroll
  for (uint32_t slot = 0; slot < kLineSlots; ++slot) {
    const uint64_t rest = opaque(load(line->words[slot]) ^ wanted);
    value = opaque(value | (rest & opaque(static_cast<int64_t>(opaque(rest >> kValueBits) - 1) >> 63)));
  }
  return value;
}

}  // namespace seawall::filter
