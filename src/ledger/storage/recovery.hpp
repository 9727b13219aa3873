// Finds where a store left off, and tells a commit that a power cut tore from one that was lost afterwards.
#pragma once

#include "ledger/storage/archive.hpp"
#include "ledger/storage/journal.hpp"

namespace seawall::ledger::storage {

/// Notes where the last commit ends, after its sync. The note itself is not synced, so it may lag and never
/// leads. An operator deletes it to accept the loss of the newest commits.
class LastCommit {
 public:
  static constexpr const char* kName = "last-commit";

  explicit LastCommit(Disk& disk);
  void note(BlobId end);

 private:
  std::unique_ptr<File> file_;
};

/// The newest journal that has a commit, or an empty one with a new id if the store is new. Deletes what a
/// crash left unfinished. Throws Damage.
Replay find_last_commit(Disk& disk, Disk::Listing& listing);

/// Archives the records that are still only in `newest` and the journals before it. Throws Damage.
void complete_archive(Disk& disk, const Replay& newest, Archive& archive);

}  // namespace seawall::ledger::storage
