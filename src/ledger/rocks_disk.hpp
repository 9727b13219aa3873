#pragma once

#include <memory>

#include "base/files.hpp"
#include "base/time.hpp"
#include "ledger/disk.hpp"

namespace seawall::ledger {

/// A Disk in RocksDB: one column family for the log, and one for the index and the head.
class RocksDisk final : public Disk {
 public:
  /// With `has_copies`, a damaged database is set aside and a new one begun, which the other voters will
  /// fill.
  RocksDisk(Path directory, bool has_copies, Duration retention);
  ~RocksDisk() override;

  std::optional<std::string> open() override;
  std::optional<std::string> read_record(const Key& key) override;
  std::optional<std::string> read_entry(std::uint64_t number) override;
  void commit(const Commit& commit) override;
  bool has_room() override;

  [[nodiscard]] std::uint64_t size_bytes() const;

 private:
  struct Database;

  Path directory_;
  bool has_copies_;
  Duration retention_;
  std::unique_ptr<Database> database_;
};

}  // namespace seawall::ledger
