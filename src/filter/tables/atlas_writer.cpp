#include "filter/tables/atlas_writer.hpp"

#include <algorithm>
#include <numeric>

namespace seawall::filter {
namespace {

constexpr uint32_t kFewestRules = 1U << 16;
constexpr uint32_t kStuckCount = 3;
/// Past this many cells that are to be looked up, or that may be mixed for no reason, it starts afresh.
constexpr uint32_t kMostCells = 1U << 17;
constexpr size_t kAhead = 8;

constexpr bool is_splinter(uint64_t key) {
  return host_bits_of(key) < Atlas::kCellBits;
}

constexpr uint32_t cells_of(uint64_t key) {
  return key == kEveryoneKey ? 0 : 1U << std::max(host_bits_of(key) - Atlas::kCellBits, 0);
}

constexpr Shade shade_of(uint64_t entry) {
  if (entry == 0) return Shade::clear;
  return is_plain_decider(entry) ? static_cast<Shade>(ruling_of(entry)) : Shade::mixed;
}

}  // namespace

AtlasWriter::AtlasWriter(Memory memory, rules::Capacity capacity)
    : memory_(memory),
      words_(reinterpret_cast<uint64_t*>(memory.line(memory.state().geometry.atlas.first)), Atlas::kWords),
      fewest_rules_(std::min(capacity.rules / 4, kFewestRules)) {}

bool AtlasWriter::follow(const RuleSide& side, const std::optional<std::vector<PrefixChange>>& changes) {
  const bool was_in_use = !splinters_.empty();
  if (side.used().rules <= (was_in_use ? fewest_rules_ / 2 : fewest_rules_)) {
    splinters_ = std::vector<uint64_t>();
    return false;
  }
  const auto add_cells = [](uint64_t sum, const PrefixChange& change) { return sum + cells_of(change.key); };
  if (was_in_use && changes && uncounted_removals_ < kMostCells &&
      std::accumulate(changes->begin(), changes->end(), uint64_t{0}, add_cells) < kMostCells) {
    amend(side, *changes);
  } else {
    redraw(side);
  }
  return true;
}

void AtlasWriter::redraw(const RuleSide& side) {
  std::ranges::fill(words_, 0);
  splinters_.assign(Atlas::kWords, 0);
  uncounted_removals_ = 0;
  std::array<std::vector<uint64_t>, 33> by_length;
  side.for_each_ipv4_prefix(
      [&](uint64_t entry) { by_length[32 - host_bits_of(key_in(entry))].push_back(entry); });
  for (const std::vector<uint64_t>& entries : by_length) {
    for (const uint64_t entry : entries) {
      const uint64_t key = key_in(entry);
      if (is_splinter(key)) count_splinter(address_of(key), +1);
      paint(key, is_splinter(key) ? Shade::mixed : shade_of(entry));
    }
  }
}

void AtlasWriter::amend(const RuleSide& side, std::span<const PrefixChange> changes) {
  constexpr uint64_t kCellSize = 1U << Atlas::kCellBits;
  for (size_t i = 0; i < changes.size(); ++i) {
    if (i + kAhead < changes.size()) {
      const uint32_t word = Atlas::word_of(address_of(changes[i + kAhead].key));
      __builtin_prefetch(&words_[word], 1);
      __builtin_prefetch(&splinters_[word], 1);
    }
    const auto [key, step] = changes[i];
    if (is_splinter(key)) count_splinter(address_of(key), step);
    for (uint32_t cell = 0; cell < cells_of(key); ++cell) {
      const uint32_t address = address_of(key) + cell * kCellSize;
      paint(prefix_key(address, kCellSize),
            splinters_in(address) != 0 ? Shade::mixed : shade_of(side.narrowest_around(address, kCellSize)));
    }
  }
}

void AtlasWriter::paint(uint64_t key, Shade shade) {
  const uint64_t pattern = static_cast<uint64_t>(shade) * 0x5555555555555555;
  const uint32_t address = address_of(key);
  const uint32_t cells = cells_of(key);
  uint64_t* word = &words_[Atlas::word_of(address)];
  if (cells >= Atlas::kCellsPerWord) {
    std::fill_n(word, cells / Atlas::kCellsPerWord, pattern);
  } else {
    const uint64_t mask = ((uint64_t{1} << 2 * cells) - 1) << Atlas::shift_of(address);
    *word = (*word & ~mask) | (pattern & mask);
  }
}

uint32_t AtlasWriter::splinters_in(uint32_t address) const {
  return splinters_[Atlas::word_of(address)] >> Atlas::shift_of(address) & 3;
}

void AtlasWriter::count_splinter(uint32_t address, int step) {
  if (splinters_in(address) != kStuckCount) {
    splinters_[Atlas::word_of(address)] += static_cast<uint64_t>(step) << Atlas::shift_of(address);
  } else if (step < 0) {
    ++uncounted_removals_;
  }
}

}  // namespace seawall::filter
