// The attempts that this gateway has not sent, in memory that outlives its process. The next run releases
// them, so a crash leaves only those keys in doubt whose requests were really on their way.
//
// An out-of-date copy would release a request that did run. So this is never on a disk, which may lose a
// write or be restored: it is used only on a tmpfs, and believed only if it is the very file that was
// written.
//
// A run may end before the voters have stored those releases. Releasing twice is harmless, so each run hands
// the newest orphans on to the next, after its own table.
#pragma once

#include <utility>
#include <vector>

#include "base/files.hpp"
#include "base/unique_fd.hpp"
#include "ledger/attempt.hpp"

namespace seawall::ledger {

class Unsent {
 public:
  Unsent(const Path& file, std::uint64_t run);
  Unsent(const Unsent&) = delete;
  Unsent& operator=(const Unsent&) = delete;
  ~Unsent();

  /// What earlier runs left, if the last has ended.
  std::vector<Attempt> take_orphans() { return std::exchange(orphans_, {}); }

  /// Only the newest 65,536 attempts are kept.
  void add(const Attempt& attempt);
  /// Call it before the request may leave.
  void remove(const Attempt& attempt);

 private:
  struct Table;
  struct Orphan;

  static std::vector<Orphan> read_orphans(const Path& file);

  std::vector<Attempt> orphans_;
  UniqueFd file_;  ///< Locked while this run lives.
  Table* table_ = nullptr;
};

}  // namespace seawall::ledger
