// One generation's records in memory. A key's outcome follows its claim within a second, and other voters
// read the log's end, so nearly all that is found is found here.
#pragma once

#include "ledger/storage/files.hpp"
#include "ledger/storage/paged_vector.hpp"

namespace seawall::ledger::storage {

/// Where a key's group starts, counted from the first position of a memtable or an index file.
struct [[gnu::packed]] IndexEntry {
  std::uint64_t hash;
  std::uint32_t offset;
};

class Memtable {
 public:
  explicit Memtable(Position first) : first_(first) {}

  /// Empties it and keeps its memory, since fresh pages cost more than all that is done with them.
  void clear();
  /// While it is empty.
  void start_at(Position first) { first_ = first; }
  /// So that it need not be copied as it grows. Room for records is not touched until it is used.
  void reserve(size_t records, size_t keys);
  void append(Group group);

  [[nodiscard]] std::optional<Position> find(const Key& key) const {
    const Slot slot = slots_[slot_for(key, hash_of(key))];
    return slot.offset == kFree ? std::nullopt : std::optional(first_ + slot.offset);
  }
  void prefetch(std::uint64_t hash) const { __builtin_prefetch(&slots_[hash & (slots_.size() - 1)]); }
  /// Call it once the slot has had time to arrive.
  void prefetch_group(std::uint32_t hash) const {
    const Slot slot = slots_[hash & (slots_.size() - 1)];
    if (slot.offset == kFree || slot.hash != hash) return;
    __builtin_prefetch(&records_[slot.offset]);
    __builtin_prefetch(&records_[slot.offset].fields.back());
    __builtin_prefetch(&group_sizes_[slot.offset]);
  }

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

  /// Of each key's newest group.
  [[nodiscard]] std::vector<IndexEntry> index_entries() const;

 private:
  static constexpr std::uint32_t kFree = UINT32_MAX;
  struct Slot {
    std::uint32_t hash = 0;
    std::uint32_t offset = kFree;
  };

  /// The key's own, or the free one that it would take.
  [[nodiscard]] size_t slot_for(const Key& key, std::uint32_t hash) const {
    for (size_t index = hash;; ++index) {
      index &= slots_.size() - 1;
      const Slot slot = slots_[index];
      if (slot.offset == kFree || (slot.hash == hash && records_[slot.offset].key == key)) return index;
    }
  }
  void grow(size_t slots);

  Position first_;
  /// Filled from front to back. Touching a fresh huge page can take milliseconds in a virtual machine.
  std::vector<Record> records_;
  std::vector<std::uint8_t> group_sizes_;
  /// Open addressing, at most half full, so that a look-up reads one cache line.
  PagedVector<Slot> slots_ = PagedVector<Slot>(512);
  size_t keys_ = 0;
};

}  // namespace seawall::ledger::storage
