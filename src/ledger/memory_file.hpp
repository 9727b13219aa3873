#pragma once

#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <cstdint>
#include <optional>

#include "base/unique_fd.hpp"

namespace seawall::ledger {

/// Locks the file, and gives its inode. Nothing if it is in use, or not in memory.
inline std::optional<std::uint64_t> seize(const UniqueFd& file) {
  struct statfs system{};
  struct stat status{};
  const bool seized = fstatfs(file.get(), &system) == 0 && system.f_type == TMPFS_MAGIC &&
                      fstat(file.get(), &status) == 0 && flock(file.get(), LOCK_EX | LOCK_NB) == 0;
  return seized ? std::optional(status.st_ino) : std::nullopt;
}

}  // namespace seawall::ledger
