// Says how far a running etcd's log is on this disk, as soon as it is. etcd itself tells a follower's
// position only once the leader has said that it is committed, which is a round trip later.
#pragma once

#include "base/thread_pool.hpp"
#include "store/write_ahead_log.hpp"

namespace seawall::store {

class LogWatch {
 public:
  /// Make one for each start of etcd, once that serves.
  LogWatch(Loop& loop, const Path& data_directory, std::function<void(LogPosition)> on_advance);

 private:
  void read();

  UniqueFd changes_;
  LogTail tail_;
  std::function<void(LogPosition)> on_advance_;
  LogPosition told_;
  bool is_reading_ = false;
  bool has_changed_ = false;
  ThreadPool thread_;
  ReadWatch watch_;
};

}  // namespace seawall::store
