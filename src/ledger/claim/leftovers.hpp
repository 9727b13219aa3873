// The updates of an owner that may end before the voters have them, in a file beside its unsent attempts. A
// lone gateway's only voter dies with its supervisor, and cannot start again until the shards have gone.
//
// The next owner to start delivers them. They are facts, so to deliver them twice is harmless.
#pragma once

#include <vector>

#include "base/files.hpp"
#include "base/time.hpp"
#include "base/unique_fd.hpp"
#include "ledger/wire.hpp"

namespace seawall::ledger {

class Leftovers {
 public:
  /// All owners of a gateway give the same `stem`. It adopts the files of those that have ended, unless their
  /// keys may have expired.
  Leftovers(const Path& stem, std::uint64_t run, Duration retention);

  void add(const Item& update);

  /// As items, once.
  std::string take_adopted() { return std::exchange(updates_, {}); }
  /// Whether it still has the files of updates that were taken.
  [[nodiscard]] bool awaits_delivery() const { return !adopted_.empty() && updates_.empty(); }
  void mark_delivered();

 private:
  Path path_;
  UniqueFd file_;  ///< From the first update. It is locked, as are those that were adopted.
  bool has_failed_ = false;
  std::vector<std::pair<Path, UniqueFd>> adopted_;
  std::string updates_;
};

}  // namespace seawall::ledger
