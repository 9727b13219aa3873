// Finds where a store left off, and tells a commit that a power cut tore from one that was lost afterwards.
#pragma once

#include "ledger/storage/archive.hpp"
#include "ledger/storage/journal.hpp"

namespace seawall::ledger::storage {

/// Notes where the last commit ends, after its sync. Until the note is synced too, it may lag, and never
/// leads.
class LastCommit {
 public:
  static constexpr const char* kName = "last-commit";

  explicit LastCommit(Disk& disk);
  void note(BlobId end);
  void sync() { file_->sync(); }

 private:
  std::unique_ptr<File> file_;
};

/// Says that keys are lost, from before the evidence is written over until a commit has taken note.
class LossMark {
 public:
  static constexpr const char* kName = "keys-lost";

  explicit LossMark(Disk& disk) : disk_(disk), is_set_(disk.open(kName) != nullptr) {}

  void set(std::string_view why);
  void clear();
  [[nodiscard]] bool is_set() const { return is_set_; }

 private:
  Disk& disk_;
  bool is_set_;
};

/// The newest journal that has a commit, or an empty one with a new id if the store is new. Deletes what a
/// crash left unfinished.
Replay find_last_commit(Disk& disk, Disk::Listing& listing);

}  // namespace seawall::ledger::storage
