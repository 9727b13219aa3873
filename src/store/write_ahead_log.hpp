// Things that etcd cannot be asked, or not while it has no quorum, done on its files.
#pragma once

#include "base/files.hpp"
#include "base/unique_fd.hpp"
#include "store/entrance.hpp"

namespace seawall::store {

inline Path log_folder(const Path& data_directory) {
  return data_directory / "member/wal";
}

/// Where the log in an etcd data directory ends.
LogPosition read_log_position(const Path& data_directory);

/// Follows the log of an etcd that is running.
class LogTail {
 public:
  explicit LogTail(Path data_directory) : data_directory_(std::move(data_directory)) {}

  /// Reads what was added since the last call, and makes it durable. Returns its last whole entry. Throws
  /// Error.
  LogPosition sync();

 private:
  Path data_directory_;
  Path name_;
  UniqueFd file_;
  size_t offset_ = 0;
  std::uint32_t checksum_ = 0;
  LogPosition last_;
};

/// Marks the whole log as committed. etcd must not be running.
///
/// `--force-new-cluster` discards what lies beyond the commit mark, and etcd saves that mark only along with
/// the next entry. So it would discard writes that it had acknowledged, and perhaps already applied.
void commit_whole_log(const Path& data_directory);

}  // namespace seawall::store
