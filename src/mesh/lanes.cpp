#include "mesh/lanes.hpp"

#include <fcntl.h>

#include "base/error.hpp"

namespace seawall::mesh {

UniqueFd duplicate(int fd) {
  return UniqueFd(check_errno(::fcntl(fd, F_DUPFD_CLOEXEC, 0), "duplicate a descriptor"));
}

}  // namespace seawall::mesh
