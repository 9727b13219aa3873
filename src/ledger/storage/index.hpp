// Finds keys in the archive. Each generation adds a file, and a look-up asks the filter of every file, so
// neighbours are merged in the background. Nothing is ever rehashed, and a file expires whole.
#pragma once

#include <list>

#include "ledger/storage/archive.hpp"
#include "ledger/storage/index_file.hpp"
#include "ledger/storage/jobs.hpp"

namespace seawall::ledger::storage {

class Index {
 public:
  /// No merge makes a file with more than this part of the log, which bounds what is kept past its expiry.
  static constexpr std::uint64_t kMinFiles = 8;

  Index(Disk& disk, StoreId id, const Jobs& jobs) : disk_(disk), id_(id), jobs_(jobs) {}
  ~Index() { stop_.request_stop(); }

  /// Loads the listed files that `live` needs, deletes the others, and makes from the records what is
  /// lacking. It calls `on_loss` before it leaves out a record that is unreadable.
  void open(
      const Disk::Listing& listing, Extent live, Archive& archive, absl::FunctionRef<void()> on_loss = [] {});
  /// It starts where the last one ends.
  void add(IndexFile::Ptr file) { files_.push_back(std::move(file)); }
  /// Forgets what has expired, and begins and ends merges, for which there are `spare_bytes` of disk. Adds to
  /// `unwanted` the files that it has done with.
  void maintain(Position begin, std::uint64_t spare_bytes, std::vector<IndexFile::Ptr>& unwanted);

  /// Offers the positions that may have the key, newest first, until one is taken.
  void find(std::uint64_t hash, absl::FunctionRef<bool(Position)> take) const;
  [[nodiscard]] bool may_have(std::uint64_t hash) const;
  void prefetch(std::uint64_t hash) const {
    for (const IndexFile::Ptr& file : files_) file->filter().prefetch(hash);
  }

  [[nodiscard]] size_t file_count() const { return files_.size(); }
  [[nodiscard]] bool is_merging() const { return !merges_.empty(); }
  [[nodiscard]] std::uint64_t size_bytes() const;

 private:
  struct Merge {
    Extent extent;
    std::uint64_t bytes;
    std::future<IndexFile::Ptr> result;
  };

  void rebuild(Extent extent, Archive& archive, absl::FunctionRef<void()> on_loss);
  [[nodiscard]] bool is_in_merge(const IndexFile& file) const;
  [[nodiscard]] std::span<const IndexFile::Ptr> choose_merge(Position begin) const;

  Disk& disk_;
  StoreId id_;
  const Jobs& jobs_;
  std::vector<IndexFile::Ptr> files_;  ///< Oldest first.
  std::stop_source stop_;
  std::list<Merge> merges_;
};

}  // namespace seawall::ledger::storage
