// The attempts that an owner has not sent, in memory that outlives its process. The next owner to start at
// the gateway releases them, so a crash leaves only those keys in doubt whose requests were really on their
// way.
//
// An out-of-date copy would release a request that did run. So this is never on a disk, which may lose a
// write or be restored: it is used only on a tmpfs, and believed only if it is the very file that was
// written.
//
// A run may end before the voters have stored those releases. Releasing twice is harmless, so each run hands
// the newest orphans on to the next, after its own table.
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
  static constexpr size_t kUsualSlots = 65'536;

  /// For each of the `owners` of a gateway whose origin has this cap.
  static size_t slots_for(size_t cap_rps, size_t owners);

  /// All owners of a gateway give the same `stem`, and each one's file is that and its run.
  Unsent(const Path& stem, std::uint64_t run, size_t slots = kUsualSlots);
  Unsent(const Unsent&) = delete;
  Unsent& operator=(const Unsent&) = delete;
  ~Unsent();

  /// What was left by the runs that had ended when this one began, unless one that still lives has it.
  std::vector<Attempt> take_orphans() { return std::exchange(orphans_, {}); }

  /// Only the newest attempts have slots.
  void add(const Attempt& attempt);
  /// Call it before the request may leave.
  void remove(const Attempt& attempt);

 private:
  struct Slot {
    std::atomic<std::uint64_t> number;  ///< 0 while it is free, and while the key is being written.
    Key key;
  };
  struct Orphans;

  static bool read_orphans(const Path& file, Orphans& orphans);
  bool map_file(const Path& file, std::uint64_t run, size_t slots);

  std::vector<Attempt> orphans_;
  UniqueFd file_;  ///< Locked while this run lives.
  std::span<std::byte> memory_;
  std::span<Slot> slots_;
};

}  // namespace seawall::ledger
