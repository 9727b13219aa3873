// A gateway's own flows and cookie keys on its disk. If every node restarts at once, no copy of the directory
// is left in memory, and this is how the next run learns whose clients must be reset.
//
// Nothing depends on it for safety: a missing, old or cut file only means that some clients wait for their
// own timeout. So one thread writes it, another syncs it once a second, and no connection waits for the
// disk. The file is a format byte and then length-delimited updates.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/files.hpp"
#include "flows/directory/publisher.hpp"

namespace seawall::flows {

class Logbook {
 public:
  /// Reads the runs that are on disk into `others`, as ended, and then records what `publisher` sends.
  Logbook(Path file, Publisher& publisher, Directory& others, Instant now);

 private:
  struct Backlog {
    std::string bytes;
    bool replaces_file = false;
  };

  void read(Directory& others, Instant now);
  void append(const Update& update);
  void rewrite();
  void keep_writing(const std::stop_token& stop);
  void keep_syncing(const std::stop_token& stop);

  Path file_;
  Publisher& publisher_;
  const Directory& others_;
  size_t written_bytes_ = 0;
  size_t rewrite_at_bytes_ = 0;
  std::mutex mutex_;
  std::condition_variable_any has_backlog_;
  Backlog backlog_;  // a rewrite replaces it, so it is never larger than the file would be
  std::atomic<bool> is_dirty_ = false;
  std::atomic<bool> is_replaced_ = false;
  std::jthread syncer_;
  std::jthread writer_;
};

}  // namespace seawall::flows
