// The records of generations that have ended: a file for each, in which every record has a checksum of its
// own. A file that is damaged is written again from its journal, while that is still there.
#pragma once

#include <set>

#include "ledger/storage/journal.hpp"

namespace seawall::ledger::storage {

class Archive {
 public:
  static constexpr std::string_view kKind = "records";

  /// A record on disk.
  struct Slot {
    Record record;
    std::uint32_t group_size;  ///< Of the group that it starts, or 0.
    std::uint32_t checksum;
  };

  /// Takes the listed files that lie within `end`, and deletes the others.
  Archive(Disk& disk, StoreId id, const Disk::Listing& listing, Position end);

  /// Any thread may call it. add() comes next.
  void write(const Memtable& table, Extent extent) const;
  void add(Extent extent) { ends_[extent.first] = extent.end; }
  /// Forgets the files that lie below `begin`, and adds their names to `unwanted`.
  void expire(Position begin, std::vector<std::string>& unwanted);

  /// Writes the files that `live` lacks, from `newest` and the journals before it. What none of them has is
  /// unreadable.
  void complete(Extent live, const Replay& newest);

  /// The first position from `begin` on that is in no file.
  [[nodiscard]] Position first_missing(Position begin) const;
  /// At least one, at most `limit`. Some may be kUnreadable. A view lasts until the next call.
  std::span<const Slot> read(Position from, size_t limit);
  std::span<const Record> records_from(Position from, size_t limit);
  Group group_at(Position position);
  [[nodiscard]] std::uint64_t size_bytes() const;

 private:
  /// Of the newest journal that begins before `end`. It has no table if there is none.
  [[nodiscard]] Replay replay_before(Position end) const;
  /// Returns whether all are sound.
  bool read_slots(Extent file, Position from);
  bool mend(Extent file);
  [[nodiscard]] std::optional<Extent> file_with(Position position) const;
  [[nodiscard]] std::uint32_t checksum_of(const Slot& slot, Position position) const;

  Disk& disk_;
  StoreId id_;
  std::map<Position, Position> ends_;  ///< Of each file, by its first position.
  OpenFiles files_;
  std::vector<Slot> slots_;
  std::vector<Record> records_;
  std::set<Position> beyond_repair_;  ///< Files, by their first positions.
};

}  // namespace seawall::ledger::storage
