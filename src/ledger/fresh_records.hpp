// Records that have changed and are not yet in the index on disk. The log has their updates, so they can
// wait.
//
// A sweep passes over all keys once a period, and hands on what it finds in order. So a claim and its answer
// mostly cost one write to the index, that write lies next to the one before, and no commit gets a burst.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/time.hpp"
#include "ledger/disk.hpp"
#include "ledger/ledger.pb.h"

namespace seawall::ledger {

class FreshRecords {
 public:
  /// Well over the time from a claim to its answer, even while the voters are overloaded.
  static constexpr Duration kSweepPeriod = 4s;

  /// Nothing if the index is up to date for this key. The bytes last until the next change.
  [[nodiscard]] std::optional<std::string_view> find(const Key& key) const;
  /// `entry` of the log has the change. Entries never go back.
  void put(const Key& key, const Record& record, std::uint64_t entry);

  /// Takes the records that the sweep has passed since the last call.
  Commit::Records take_due(Instant now);
  /// Makes all of them due.
  void hurry() { swept_until_ = Instant() - kSweepPeriod; }

  /// The first entry with an update that the index lacks.
  [[nodiscard]] std::optional<std::uint64_t> oldest_entry() const;

 private:
  struct Place {
    std::uint32_t offset = 0;
    std::uint32_t size = 0;
  };

  struct Part {
    std::string bytes;  ///< Of all its records, in every version.
    absl::flat_hash_map<Key, Place> records;
    std::uint64_t oldest_entry = 0;
  };

  static constexpr size_t kPartCount = 1024;
  static size_t part_of(const Key& key) { return (key[0] << 8 | key[1]) * kPartCount >> 16; }

  std::vector<Part> parts_{kPartCount};  ///< In the order of their keys.
  size_t next_part_ = 0;
  Instant swept_until_ = Instant() - kSweepPeriod;
};

}  // namespace seawall::ledger
