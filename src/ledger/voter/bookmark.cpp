#include "ledger/voter/bookmark.hpp"

#include <fcntl.h>

#include <utility>

#include "ledger/memory_file.hpp"

namespace seawall::ledger {

// The file has its page before it has a run, so no later write can fail for want of room.
BookmarkFile::BookmarkFile(const Path& path) {
  UniqueFd file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  const auto inode = seize(file);
  if (!inode || posix_fallocate(file.get(), 0, sizeof content_) != 0) {
    unlink(path.c_str());  // it would fall behind
    return;
  }
  if (read(file.get(), &content_, sizeof content_) != sizeof content_ || content_.inode != *inode)
    content_ = {*inode};
  file_ = std::move(file);
}

void BookmarkFile::write(const Bookmark& bookmark) {
  if (std::exchange(content_.bookmark, bookmark) != bookmark && content_.inode != 0)
    std::ignore = pwrite(file_.get(), &content_, sizeof content_, 0);
}

}  // namespace seawall::ledger
