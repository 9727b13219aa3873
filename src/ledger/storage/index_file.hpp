// Where the groups in one stretch of the log start, sorted by the hash of their key. It never changes.
//
//   pages of entries, the filter, the last hash of each page, Footer
//
// Only the pages stay on disk, and one is read only for a key that passes the filter.
#pragma once

#include <absl/functional/function_ref.h>

#include <stop_token>

#include "ledger/storage/filter.hpp"
#include "ledger/storage/memtable.hpp"

namespace seawall::ledger::storage {

class IndexFile {
 public:
  using Ptr = std::shared_ptr<const IndexFile>;
  static constexpr std::string_view kKind = "index";
  static constexpr std::uint64_t kMaxRecords = UINT32_MAX;

  /// Null if it is missing or damaged.
  static Ptr load(Disk& disk, StoreId id, Extent extent);
  static Ptr write(Disk& disk, StoreId id, Extent extent, std::vector<IndexEntry> entries);
  /// Of neighbours, oldest first. Null if it was stopped.
  static Ptr merge(Disk& disk, StoreId id, std::span<const Ptr> parts, const std::stop_token& stop);

  IndexFile(Disk& disk, StoreId id, Extent extent, std::uint64_t entries);

  /// Offers the positions with this hash, newest first, until one is taken.
  bool find(std::uint64_t hash, absl::FunctionRef<bool(Position)> take) const;

  [[nodiscard]] const Filter& filter() const { return filter_; }
  [[nodiscard]] Extent extent() const { return extent_; }
  [[nodiscard]] std::string name() const { return file_name(kKind, extent_); }
  [[nodiscard]] std::uint64_t size_bytes() const;

 private:
  struct Page;
  class Reader;
  class Writer;

  /// A damaged file is deleted, so that the next opening makes it again from the records.
  void read_pages(size_t first, std::span<Page> pages) const;
  [[nodiscard]] std::uint64_t summary_checksum() const;

  Disk& disk_;
  std::uint64_t seed_;
  Extent extent_;
  std::uint64_t entries_;
  Filter filter_;
  std::vector<std::uint64_t> last_hashes_;
  std::unique_ptr<File> file_;
};

}  // namespace seawall::ledger::storage
