// A gateway's own flows and cookie keys on its disk. If every node restarts at once, no copy of the directory
// is left in memory, and this is how the next run learns whose clients must be reset.
//
// Nothing depends on it for safety: a missing, old or cut file only means that some clients wait for their
// own timeout. So it is synced once a second, on a thread of its own, and no connection waits for the disk.
// The file is a format byte and then length-delimited updates.
#pragma once

#include <atomic>
#include <fstream>
#include <thread>

#include "base/files.hpp"
#include "flows/directory/publisher.hpp"

namespace seawall::flows {

class Logbook {
 public:
  /// Reads the runs that are on disk into `others`, as ended, and then records what `publisher` sends.
  Logbook(Path file, Publisher& publisher, Directory& others, Instant now);

 private:
  void read(Directory& others, Instant now);
  void rewrite();
  void keep_syncing(const std::stop_token& stop);
  void append(const Update& update);

  Path file_;
  Publisher& publisher_;
  const Directory& others_;
  std::ofstream out_;
  size_t written_bytes_ = 0;
  size_t rewrite_at_bytes_ = 0;
  std::atomic<bool> is_dirty_ = false;
  std::atomic<bool> is_replaced_ = false;
  std::jthread syncer_;
};

}  // namespace seawall::flows
