#include "ledger/storage/archive.hpp"

namespace seawall::ledger::storage {

Archive::Archive(Disk& disk, StoreId id, const Disk::Listing& listing, Position end)
    : disk_(disk), id_(id), files_(disk) {
  for (const auto& [name, size] : listing) {
    const auto extent = extent_in(name, kKind);
    if (extent && extent->end > end) {
      disk.remove(name);
    } else if (extent && size == extent->size() * sizeof(Slot)) {
      add(*extent);
    }
  }
}

std::uint32_t Archive::checksum_of(const Slot& slot, Position position) const {
  return checksum(bytes_of(slot).first(offsetof(Slot, checksum)), id_ + position);
}

void Archive::write(const Memtable& table) const {
  const Extent extent = table.extent();
  const auto records = table.records_from(extent.first);
  const auto group_sizes = table.group_sizes_from(extent.first);
  NewFile file(disk_, file_name(kKind, extent));
  for (size_t index = 0; index < records.size(); ++index) {
    Slot slot{records[index], group_sizes[index], 0};
    slot.checksum = checksum_of(slot, extent.first + index);
    file.append(bytes_of(slot));
  }
  file.finish();
}

void Archive::expire(Position begin, std::vector<std::string>& unwanted) {
  for (; !ends_.empty() && ends_.begin()->second <= begin; ends_.erase(ends_.begin()))
    files_.close(unwanted.emplace_back(file_name(kKind, {ends_.begin()->first, ends_.begin()->second})));
}

std::optional<Extent> Archive::file_with(Position position) const {
  const auto later = ends_.upper_bound(position);
  if (later == ends_.begin()) return std::nullopt;
  const auto [first, end] = *std::prev(later);
  return position < end ? std::optional(Extent{first, end}) : std::nullopt;
}

Position Archive::first_missing(Position begin) const {
  while (const auto file = file_with(begin)) begin = file->end;
  return begin;
}

std::span<const Archive::Slot> Archive::read(Position from, size_t limit) {
  const auto file = file_with(from);
  if (!file) fail(fmt::format("record {} is missing", from));
  const std::string name = file_name(kKind, *file);
  slots_.resize(std::min(limit, file->end - from));
  if (!files_.read(name, (from - file->first) * sizeof(Slot), std::as_writable_bytes(std::span(slots_))))
    fail(fmt::format("{} is missing or cut short", name));
  for (const Slot& slot : slots_) {
    if (slot.checksum != checksum_of(slot, from)) fail(fmt::format("record {} in {} is damaged", from, name));
    ++from;
  }
  return slots_;
}

std::span<const Record> Archive::records_from(Position from, size_t limit) {
  records_.clear();
  for (const Slot& slot : read(from, limit)) records_.push_back(slot.record);
  return records_;
}

Group Archive::group_at(Position position) {
  const Group first = records_from(position, 1);
  const size_t size = slots_.front().group_size;
  return size > 1 ? records_from(position, std::min(size, kMaxGroup)) : first;
}

void Archive::fail(std::string damage) {
  throw Damage("{}", damage_.emplace(std::move(damage)));
}

std::uint64_t Archive::size_bytes() const {
  return ends_.empty() ? 0 : (ends_.rbegin()->second - ends_.begin()->first) * sizeof(Slot);
}

}  // namespace seawall::ledger::storage
