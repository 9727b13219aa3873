// The journals of generations that have ended, and their files of large blobs: which go when.
#pragma once

#include "ledger/storage/journal.hpp"

namespace seawall::ledger::storage {

class BlobFiles {
 public:
  explicit BlobFiles(const Disk::Listing& listing);

  void add(const JournalWriter& ended);
  /// Forgets those of generations below `end`, and adds their names to `unwanted`.
  void expire(Generation end, std::vector<std::string>& unwanted);
  /// The same for at least so many bytes of them, if there are. The oldest go first, and large blobs count as
  /// several times their age.
  void evict(std::uint64_t bytes, Generation end, std::vector<std::string>& unwanted);

  [[nodiscard]] std::optional<Generation> oldest() const {
    return journals_.sizes.empty() ? std::nullopt : std::optional(journals_.sizes.begin()->first);
  }
  [[nodiscard]] std::uint64_t size_bytes() const { return bytes_; }

 private:
  struct Kind {
    std::string_view name;
    std::map<Generation, std::uint64_t> sizes;
  };

  void add(Kind& kind, Generation generation, std::uint64_t size);
  void drop_oldest(Kind& kind, std::vector<std::string>& unwanted);

  Kind journals_{kJournalKind};
  Kind large_{kLargeKind};
  std::uint64_t bytes_ = 0;
};

}  // namespace seawall::ledger::storage
