// The attempts that an owner has not sent, in memory that outlives its process. The next owner to start at
// the gateway releases them, so a crash leaves only those keys in doubt whose requests were really on their
// way.
//
// An out-of-date copy would release a request that did run. So this is never on a disk, which may lose a
// write or be restored: it is used only on a tmpfs, and believed only if it is the very file that was
// written.
#pragma once

#include <atomic>
#include <span>
#include <utility>
#include <vector>

#include "base/files.hpp"
#include "base/unique_fd.hpp"
#include "ledger/attempt.hpp"

namespace seawall::ledger {

class Unsent {
 public:
  /// All `owners` of a gateway give the same `stem`, and each one's file is that and its run.
  Unsent(const Path& stem, std::uint64_t run, size_t owners = 1);
  Unsent(const Unsent&) = delete;
  Unsent& operator=(const Unsent&) = delete;
  ~Unsent();

  /// What was left by the runs that had ended when this one began, unless another took it first.
  std::vector<Attempt> take_orphans() { return std::exchange(orphans_, {}); }

  /// Only the newest attempts are kept: 65,536 over all owners, and at least 4,096 each.
  void add(const Attempt& attempt);
  /// Call it before the request may leave.
  void remove(const Attempt& attempt);

 private:
  struct Slot {
    std::atomic<std::uint64_t> number;  ///< 0 while it is free, and while the key is being written.
    Key key;
  };

  void adopt(const Path& file);

  std::vector<Attempt> orphans_;
  UniqueFd file_;  ///< Locked while this run lives.
  std::span<std::byte> memory_;
  std::span<Slot> slots_;
};

}  // namespace seawall::ledger
