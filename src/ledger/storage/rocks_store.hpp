#pragma once

#include <memory>

#include "base/files.hpp"
#include "base/time.hpp"
#include "ledger/storage/store.hpp"

namespace seawall::ledger::storage {

/// A Store in RocksDB, with a column family each for the log, the blobs, and the index with the head.
class RocksStore final : public Store {
 public:
  /// With `has_copies`, a damaged database is set aside and a new one begun, which the other voters will
  /// fill.
  RocksStore(Path directory, bool has_copies, Duration retention);
  ~RocksStore() override;

  std::optional<std::string> open() override;
  Group find(const Key& key) override;
  std::span<const Record> read(Position from, size_t limit) override;
  std::optional<std::string_view> read_blob(BlobId id) override;
  [[nodiscard]] Position begin() const override;
  [[nodiscard]] Position end() const override;
  [[nodiscard]] BlobId blobs_end() const override;

  void append(Group group) override;
  BlobId append_blob(std::string_view bytes) override;
  void set_head(std::string head) override;
  void expire(Position records, BlobId blobs) override;
  void commit() override;

  bool has_room() override;
  [[nodiscard]] std::uint64_t size_bytes() const override;

 private:
  struct Database;

  Path directory_;
  bool has_copies_;
  Duration retention_;
  Instant next_flush_;
  std::unique_ptr<Database> database_;
};

}  // namespace seawall::ledger::storage
