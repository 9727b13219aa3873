#include "ledger/storage/memtable.hpp"

namespace seawall::ledger::storage {

void Memtable::clear() {
  records_.clear();
  group_sizes_.clear();
  std::ranges::fill(slots_, Slot());
  keys_ = 0;
}

void Memtable::reserve(size_t records, size_t keys) {
  records_.reserve(records);
  group_sizes_.reserve(records);
  if (2 * keys >= slots_.size()) grow(std::bit_ceil(2 * keys + 1));
}

void Memtable::append(Group group) {
  if (2 * keys_ >= slots_.size()) grow(2 * slots_.size());
  const std::uint32_t hash = hash_of(group.front().key);
  Slot& slot = slots_[slot_for(group.front().key, hash)];
  keys_ += slot.offset == kFree ? 1 : 0;
  slot = {hash, static_cast<std::uint32_t>(records_.size())};
  for (const Record& record : group) {
    records_.push_back(record);
    group_sizes_.push_back(&record == group.data() ? group.size() : 0);
  }
}

void Memtable::grow(size_t slots) {
  for (const Slot slot : std::exchange(slots_, PagedVector<Slot>(slots))) {
    if (slot.offset == kFree) continue;
    size_t index = slot.hash & (slots_.size() - 1);
    while (slots_[index].offset != kFree) index = (index + 1) & (slots_.size() - 1);
    slots_[index] = slot;
  }
}

std::vector<IndexEntry> Memtable::index_entries() const {
  std::vector<IndexEntry> entries;
  entries.reserve(keys_);
  for (const Slot slot : slots_) {
    if (slot.offset != kFree) entries.push_back({0, slot.offset});
  }
  for (IndexEntry& entry : entries) entry.hash = hash_of(records_[entry.offset].key);
  return entries;
}

}  // namespace seawall::ledger::storage
