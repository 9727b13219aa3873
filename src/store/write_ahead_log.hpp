// What that etcd cannot be asked to do while it has no quorum, done on its files.
#pragma once

#include "base/files.hpp"
#include "store/epoch.hpp"

namespace seawall::store {

/// Where the log in an etcd data directory ends.
LogPosition read_log_position(const Path& data_directory);

/// Whether the log has the entry that made its own member a voter.
bool log_gives_vote(const Path& data_directory);

/// Marks the whole log as committed. etcd must not be running.
///
/// `--force-new-cluster` discards what lies beyond the commit mark, and etcd saves that mark only along with
/// the next entry. So it would discard writes that it had acknowledged, and perhaps already applied.
void commit_whole_log(const Path& data_directory);

}  // namespace seawall::store
