// One generation's records in memory. A key's outcome follows its claim within a second, and other voters
// read the log's end, so nearly all that is found is found here.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "ledger/storage/files.hpp"

namespace seawall::ledger::storage {

/// It is stored. A voter has only some of the ranges, so the key's own first bytes would not spread.
inline std::uint64_t hash_of(const Key& key) {
  const auto [low, high] = std::bit_cast<std::array<std::uint64_t, 2>>(key);
  const __uint128_t product = __uint128_t{low ^ (high * 0x9e3779b97f4a7c15)} * 0xbf58476d1ce4e5b9;
  return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64);
}

/// Where a key's group starts, counted from the first position of a memtable or an index file.
struct [[gnu::packed]] IndexEntry {
  std::uint64_t hash;
  std::uint32_t offset;
};

class Memtable {
 public:
  explicit Memtable(Position first, size_t expected_records = 0) : first_(first) {
    records_.reserve(2 * expected_records);  // what is not used is never touched
    group_sizes_.reserve(2 * expected_records);
    newest_.reserve(expected_records / 2);
  }

  void append(Group group) {
    newest_.insert_or_assign(group.front().key, records_.size());
    records_.insert(records_.end(), group.begin(), group.end());
    group_sizes_.push_back(group.size());
    group_sizes_.resize(records_.size());
  }

  [[nodiscard]] std::optional<Position> find(const Key& key) const {
    const auto found = newest_.find(key);
    return found == newest_.end() ? std::nullopt : std::optional(first_ + found->second);
  }
  void prefetch(const Key& key) const { newest_.prefetch(key); }

  [[nodiscard]] Extent extent() const { return {first_, first_ + records_.size()}; }
  [[nodiscard]] std::span<const Record> records_from(Position position) const {
    return std::span(records_).subspan(position - first_);
  }
  /// For each record, the size of the group that it starts, or 0.
  [[nodiscard]] std::span<const std::uint8_t> group_sizes_from(Position position) const {
    return std::span(group_sizes_).subspan(position - first_);
  }
  [[nodiscard]] Group group_at(Position position) const {
    return records_from(position).first(group_sizes_[position - first_]);
  }

  [[nodiscard]] std::vector<IndexEntry> index_entries() const {
    std::vector<IndexEntry> entries;
    entries.reserve(newest_.size());
    for (const auto& [key, offset] : newest_) entries.push_back({hash_of(key), offset});
    return entries;
  }

 private:
  Position first_;
  std::vector<Record> records_;
  std::vector<std::uint8_t> group_sizes_;
  absl::flat_hash_map<Key, std::uint32_t> newest_;
};

}  // namespace seawall::ledger::storage
