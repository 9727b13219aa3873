// Writing a table that core/line_table.hpp reads. There is one writer, and readers may run at any time.
#pragma once

#include <optional>

#include "filter/core/line_table.hpp"
#include "filter/tables/memory.hpp"

namespace seawall::filter {

/// Changes the count in each line that `search` passes before `last`. A full count stays full.
template <class Touch>
void count_passing(const Memory& memory, Region table, Probe search, uint32_t last, int64_t change,
                   Touch touch) {
  for (; search.line(table) != last; search.advance()) {
    uint64_t& counts = memory.line(search.line(table))->words[kPassedWord];
    if ((counts >> search.passed_shift() & 0xff) == 0xff) continue;
    store(counts, counts + (static_cast<uint64_t>(change) << search.passed_shift()));
    touch(search.line(table));
  }
}

/// `Touch` is told the index of each line that changes.
template <uint32_t kValueBits, class Touch>
class LineWriter {
 public:
  LineWriter(Memory memory, Region table, Touch touch) : memory_(memory), table_(table), touch_(touch) {}

  struct Place {
    uint64_t entry = 0;  ///< Zero if the key is absent.
    uint32_t line = 0;
    uint32_t slot = 0;
  };

  void prefetch(uint64_t key) const { __builtin_prefetch(memory_.line(probe(key).line(table_)), 1); }

  [[nodiscard]] Place find(uint64_t key) const {
    Place place;
    find_entry<kValueBits>(memory_, table_, key, [&](uint32_t line, uint32_t slot, uint64_t entry) {
      place = {entry, line, slot};
      return entry;
    });
    return place;
  }

  /// The key must be absent. Returns its line, unless there is no room within kMaxProbes.
  std::optional<uint32_t> insert(uint64_t entry) {
    const uint64_t key = entry >> kValueBits;
    Probe search = probe(key);
    for (uint32_t step = 0; step < kMaxProbes; ++step, search.advance()) {
      const uint32_t line = search.line(table_);
      for (uint32_t slot = 0; slot < kLineSlots; ++slot) {
        if (memory_.line(line)->words[slot] != 0) continue;
        count_passing(memory_, table_, probe(key), line, +1, touch_);
        overwrite({.line = line, .slot = slot}, entry);
        return line;
      }
    }
    return std::nullopt;
  }

  void overwrite(const Place& place, uint64_t entry) {
    store(memory_.line(place.line)->words[place.slot], entry);
    touch_(place.line);
  }

  void erase(const Place& place) {
    overwrite(place, 0);
    count_passing(memory_, table_, probe(place.entry >> kValueBits), place.line, -1, touch_);
  }

  template <class Visit>
  void for_each(Visit visit) const {
    for (const Line& line : memory_.lines(table_)) {
      for (const uint64_t entry : std::span(line.words).first(kLineSlots)) {
        if (entry != 0) visit(entry);
      }
    }
  }

 private:
  [[nodiscard]] Probe probe(uint64_t key) const { return {memory_.state().geometry.secret, key}; }

  Memory memory_;
  Region table_;
  Touch touch_;
};

}  // namespace seawall::filter
