// Where a voter was when it last spoke, in memory that outlives its process. If its disk and its roster have
// got as far, the restart has lost nothing and is no more than a pause, so the voter keeps its run.
//
// Like Unsent, it is used only on a tmpfs, and believed only if it is the very file that was written.
#pragma once

#include <optional>

#include "base/files.hpp"
#include "base/unique_fd.hpp"

namespace seawall::ledger {

struct Bookmark {
  std::uint64_t run = 0;  ///< 0 while its disk is not open.
  std::uint64_t end = 0;
  std::uint64_t roster_version = 0;

  bool operator==(const Bookmark&) const = default;
};

class BookmarkFile {
 public:
  BookmarkFile() = default;
  explicit BookmarkFile(const Path& path);

  /// The last that was written, by this process or the one before.
  [[nodiscard]] const Bookmark& last() const { return content_.bookmark; }
  /// Call it before anything that it covers is said.
  void write(const Bookmark& bookmark);

 private:
  struct Content {
    std::uint64_t inode = 0;
    Bookmark bookmark;
  };

  UniqueFd file_;  ///< Locked while this process lives.
  Content content_;
};

}  // namespace seawall::ledger
