#include "ledger/storage/archive.hpp"

#include <spdlog/spdlog.h>

#include <ranges>

namespace seawall::ledger::storage {

Archive::Archive(Disk& disk, StoreId id, const Disk::Listing& listing, Position end)
    : disk_(disk), id_(id), files_(disk) {
  for (const auto& [name, size] : listing) {
    const auto extent = extent_in(name, kKind);
    if (extent && extent->end > end) {
      disk.remove(name);
    } else if (extent) {
      add(*extent);
    }
  }
}

std::uint32_t Archive::checksum_of(const Slot& slot, Position position) const {
  return checksum(bytes_of(slot).first(offsetof(Slot, checksum)), id_ + position);
}

void Archive::write(const Memtable& table, Extent extent) const {
  const auto records = table.records_from(extent.first).first(extent.size());
  const auto group_sizes = table.group_sizes_from(extent.first);
  NewFile file(disk_, file_name(kKind, extent));
  for (size_t index = 0; index < records.size(); ++index) {
    Slot slot{records[index], group_sizes[index], 0};
    slot.checksum = checksum_of(slot, extent.first + index);
    file.append(bytes_of(slot));
  }
  file.finish();
}

Replay Archive::replay_before(Position end) const {
  const Disk::Listing listing = disk_.list();
  for (const auto& [name, size] : std::views::reverse(listing)) {
    const auto generation = number_in(name, kJournalKind);
    if (!generation || *generation >= UINT32_MAX || first_in_journal(disk_, *generation) >= end) continue;
    Replay replay = replay_journal(disk_, *generation);
    if (replay.table && replay.state.id == id_ && replay.table->extent().first < end) return replay;
  }
  return {};
}

void Archive::complete(Extent live, const Replay& newest) {
  for (Position first = first_missing(live.first); first < live.end; first = first_missing(first)) {
    const auto next = ends_.upper_bound(first);
    const Position end = next == ends_.end() ? live.end : next->first;
    const bool is_newest = end > newest.table->extent().first;
    const Replay earlier = is_newest ? Replay() : replay_before(end);
    const Replay& replay = is_newest ? newest : earlier;
    const Extent held = replay.table ? replay.table->extent() : Extent();
    // The newest journal's gaps have been reported as lost keys. An earlier one's must stay unreadable.
    const bool is_usable = held.end >= end && !earlier.has_gap;
    const Extent missing{std::max(first, held.end >= end ? held.first : held.end), end};
    if (is_usable) write(*replay.table, missing);
    add(missing);
  }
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
  if (!file) throw DiskError("the ledger has no record {}", from);
  slots_.resize(std::min(limit, file->end - from));
  if (!read_slots(*file, from) && mend(*file)) read_slots(*file, from);
  return slots_;
}

bool Archive::read_slots(Extent file, Position from) {
  const std::string name = file_name(kKind, file);
  bool is_there = false;
  try {
    is_there =
        files_.read(name, (from - file.first) * sizeof(Slot), std::as_writable_bytes(std::span(slots_)));
  } catch (const DiskError& error) {  // as a bad sector is reported
    if (!beyond_repair_.contains(file.first)) spdlog::warn("{}", error.what());
  }
  bool is_sound = true;
  for (Slot& slot : slots_) {
    if (const std::uint32_t wanted = checksum_of(slot, from++); is_there && slot.checksum == wanted) continue;
    slot = {{.blob = kUnreadable}};
    is_sound = false;
  }
  return is_sound;
}

bool Archive::mend(Extent file) {
  if (!beyond_repair_.insert(file.first).second) return false;
  const std::string name = file_name(kKind, file);
  const Replay replay = replay_before(file.first + 1);
  if (!replay.table || replay.has_gap || replay.table->extent().end < file.end) {
    spdlog::error("the ledger's {} is damaged, so this voter abstains on the keys that it cannot read", name);
    return false;
  }
  write(*replay.table, file);
  files_.close(name);
  beyond_repair_.erase(file.first);
  spdlog::warn("the ledger's {} was damaged, and has been written again from its journal", name);
  return true;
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

std::uint64_t Archive::size_bytes() const {
  return ends_.empty() ? 0 : (ends_.rbegin()->second - ends_.begin()->first) * sizeof(Slot);
}

}  // namespace seawall::ledger::storage
