#pragma once

#include "base/files.hpp"
#include "store/entrance.hpp"

namespace seawall::store {

/// Reads where the log in an etcd data directory ends. etcd itself tells nothing until it has a quorum.
LogPosition read_log_position(const Path& data_directory);

}  // namespace seawall::store
