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
  void advance() { hash_ = hash_ * 0xd1342543de82ef95 + 1; }

 private:
  uint64_t hash_;
};

/// Calls `found(line index, slot, entry)` for the entry whose bits above `kValueBits` are `key`, which is not
/// zero, and returns its result. Without such an entry it returns zero.
template <uint32_t kValueBits, uint32_t kProbes = kMaxProbes, class Memory, class Found>
uint64_t find_entry(const Memory& memory, Region table, uint64_t key, Found found) {
  Probe probe(memory.state().geometry.secret, key);
#pragma nounroll
  for (uint32_t step = 0; step < kProbes; ++step) {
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

/// The flow table's entry, which is all key.
constexpr uint64_t flow_entry(const packet::Flow& flow, uint32_t service_index) {
  return uint64_t{flow.client} << 32 | uint32_t{flow.client_port} << 16 | (service_index + 1);
}

template <class Memory>
bool holds_flow(const Memory& memory, uint64_t entry) {
  return find_entry<0>(memory, memory.state().geometry.flows, entry, kWholeEntry) != 0;
}

}  // namespace seawall::filter
