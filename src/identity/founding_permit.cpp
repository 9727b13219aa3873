#include "identity/founding_permit.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <fstream>

#include "base/error.hpp"
#include "identity/provision.hpp"

namespace seawall::identity {
namespace {

/// A file system that keeps no time of creation gives zero.
std::string content_for(const Path& file) {
  struct statx status{};
  check_errno(::statx(AT_FDCWD, file.c_str(), 0, STATX_INO | STATX_BTIME, &status),
              "look at " + file.string());
  return fmt::format("format 1, inode {}, created {}.{:09}\n", status.stx_ino, status.stx_btime.tv_sec,
                     status.stx_btime.tv_nsec);
}

}  // namespace

FoundingPermit::FoundingPermit(const Path& profiles)
    : profiles_(profiles), file_(profiles / kAuthorityFolder / "unfounded") {}

void FoundingPermit::issue() const {
  write_file(file_, "");
  if (!(std::ofstream(file_) << content_for(file_) << std::flush))
    throw Error("cannot write {}", file_.string());
}

bool FoundingPermit::is_valid() const {
  std::error_code unreadable;
  return exists(file_, unreadable) && read_file(file_) == content_for(file_);
}

std::string FoundingPermit::explain() const {
  if (exists(file_.parent_path()) && !exists(file_))
    return "this mesh has been founded before, or was set up by a release before 0.4.0";
  return fmt::format(
      "only the folder that `seawall init` wrote can show that this mesh is new, and {} is {}. For a new "
      "mesh, "
      "point --config at a profile in that folder",
      profiles_.string(), exists(file_) ? "a copy" : "another");
}

void FoundingPermit::use_up() const {
  write_file(file_, "");
  remove(file_);
}

}  // namespace seawall::identity
