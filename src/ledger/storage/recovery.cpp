#include "ledger/storage/recovery.hpp"

#include "base/random.hpp"

namespace seawall::ledger::storage {
namespace {

struct Note {
  BlobId end = 0;
  std::uint64_t checksum = 0;
};

/// Nothing if there is no such file, and 0 if it is torn.
std::optional<BlobId> read_note(Disk& disk) {
  const std::unique_ptr<File> file = disk.open(LastCommit::kName);
  if (!file) return std::nullopt;
  Note note;
  return file->read(0, writable_bytes_of(note)) && note.checksum == checksum(bytes_of(note.end), 0) ? note.end
                                                                                                    : 0;
}

}  // namespace

LastCommit::LastCommit(Disk& disk) : file_(disk.open(kName)) {
  if (!file_) file_ = disk.create(kName);
}

void LastCommit::note(BlobId end) {
  file_->write(0, bytes_of(Note{end, checksum(bytes_of(end), 0)}));
}

Replay find_last_commit(Disk& disk, Disk::Listing& listing) {
  const std::optional<BlobId> noted = read_note(disk);
  Replay newest;
  bool has_gap = false;
  for (auto file = listing.rbegin(); file != listing.rend() && !newest.table; ++file) {
    const auto generation = number_in(file->first, kJournalKind);
    if (!generation || *generation >= UINT32_MAX) continue;
    newest = replay_journal(disk, *generation);
    has_gap |= newest.has_gap;
  }
  if (!newest.table) newest = {.state = {.id = secret_number()}, .table = std::make_unique<Memtable>(0)};

  const bool has_later_records = std::ranges::any_of(listing, [&](const auto& file) {
    return extent_in(file.first, Archive::kKind).value_or(Extent()).end > newest.table->extent().end;
  });
  if (noted && (has_gap || has_later_records || *noted > newest.end)) {
    throw Damage("the ledger's newest keys are damaged; to go on without them, delete {}",
                 (disk.path() / LastCommit::kName).string());
  }
  std::erase_if(listing, [&](const auto& file) {
    const std::string& name = file.first;
    const auto generation = std::max(number_in(name, kJournalKind), number_in(name, kLargeKind));
    const bool is_unfinished = name.ends_with(NewFile::kSuffix) || generation > generation_of(newest.end);
    if (is_unfinished) disk.remove(name);
    return is_unfinished;
  });
  return newest;
}

void complete_archive(Disk& disk, const Replay& newest, Archive& archive) {
  const auto missing = [&] { return archive.first_missing(newest.state.begin); };
  Replay earlier;
  for (const Replay* replay = &newest;; replay = &earlier) {
    const Extent extent = replay->table->extent();
    if (archive.first_missing(extent.first) < extent.end) {
      archive.write(*replay->table);
      archive.add(extent);
    }
    if (missing() >= newest.table->extent().end) return;
    earlier = replay_journal(disk, generation_of(replay->end) - 1);
    if (!earlier.table || earlier.table->extent().end != extent.first)
      throw Damage("the ledger's records from {} on are missing", missing());
  }
}

}  // namespace seawall::ledger::storage
