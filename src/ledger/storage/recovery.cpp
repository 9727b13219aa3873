#include "ledger/storage/recovery.hpp"

#include <spdlog/spdlog.h>

#include "base/random.hpp"

namespace seawall::ledger::storage {
namespace {

struct Note {
  BlobId end = 0;
  std::uint64_t checksum = 0;
};

/// 0 if there is none, or it is torn. Nothing if its sector is bad.
std::optional<BlobId> read_note(Disk& disk) {
  const std::unique_ptr<File> file = disk.open(LastCommit::kName);
  if (!file) return 0;
  SalvagedFile salvaged(*file);
  Note note;
  const bool is_sound =
      salvaged.read(0, writable_bytes_of(note)) && note.checksum == checksum(bytes_of(note.end), 0);
  if (salvaged.bad_end() > 0) return std::nullopt;
  return is_sound ? note.end : 0;
}

/// Where the files of records end, as far as they follow on from `end`, and whether any reaches past `end`.
std::pair<Position, bool> records_after(const Disk::Listing& listing, Position end) {
  bool has_later = false;
  for (const auto& [name, size] : listing) {
    const auto extent = extent_in(name, Archive::kKind);
    if (!extent || extent->end <= end) continue;
    has_later = true;
    if (extent->first <= end && extent->size() == size / sizeof(Archive::Slot)) end = extent->end;
  }
  return {end, has_later};
}

}  // namespace

LastCommit::LastCommit(Disk& disk) : file_(disk.open(kName)) {
  if (!file_) file_ = disk.create(kName);
}

void LastCommit::note(BlobId end) {
  file_->write(0, bytes_of(Note{end, checksum(bytes_of(end), 0)}));
}

void LossMark::set(std::string_view why) {
  if (is_set_) return;
  spdlog::error("{} in {}. This voter keeps the rest, and needs the others to make it complete", why,
                disk_.path().string());
  disk_.create(kName);
  disk_.sync_names();
  is_set_ = true;
}

void LossMark::clear() {
  if (!std::exchange(is_set_, false)) return;
  disk_.remove(kName);
  disk_.sync_names();
}

Replay find_last_commit(Disk& disk, Disk::Listing& listing) {
  const std::optional<BlobId> noted = read_note(disk);
  bool has_unread_end = !noted;
  Replay newest;
  for (auto file = listing.rbegin(); file != listing.rend() && !newest.table; ++file) {
    const auto generation = number_in(file->first, kJournalKind);
    if (!generation || *generation >= UINT32_MAX) continue;
    newest = replay_journal(disk, *generation, noted.value_or(0));
    // That is no bad sector, and the disk may come back whole.
    if (has_unread_end && newest.has_bad_sector) throw DiskError("cannot read {}", disk.path().string());
    has_unread_end |= newest.has_unread_end;
  }
  const Position end = newest.table ? newest.table->extent().end : 0;
  const auto [archived_end, has_later_records] = records_after(listing, end);
  const bool is_damaged = newest.has_gap || has_later_records || has_unread_end || noted > newest.end;
  if (!newest.table) {
    if (is_damaged) {  // only a commit has the id that the other files are checked with
      spdlog::error("no commit of the ledger can be read; moving it to {}.damaged", disk.path().string());
      disk.set_aside();
      listing = disk.list();
    }
    newest = {.state = {.id = secret_number()}, .table = std::make_unique<Memtable>(0)};
  } else if (archived_end > end) {
    newest.table = std::make_unique<Memtable>(archived_end);
  }
  if (is_damaged) LossMark(disk).set("some of the ledger's newest keys are damaged");

  std::erase_if(listing, [&](const auto& file) {
    const std::string& name = file.first;
    const auto generation = std::max(number_in(name, kJournalKind), number_in(name, kLargeKind));
    const bool is_unfinished = name.ends_with(NewFile::kSuffix) || generation > generation_of(newest.end) ||
                               (name == LastCommit::kName && !noted);
    if (is_unfinished) disk.remove(name);
    return is_unfinished;
  });
  return newest;
}

}  // namespace seawall::ledger::storage
