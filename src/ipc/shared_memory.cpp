#include "ipc/shared_memory.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "base/error.hpp"

namespace seawall::ipc {

SharedMemory::SharedMemory(size_t bytes, Access access)
    : file_(check_errno(::memfd_create("seawall", MFD_CLOEXEC | MFD_ALLOW_SEALING), "make shared memory")) {
  check_errno(::ftruncate(fd(), static_cast<off_t>(bytes)), "size shared memory");
  map(bytes, PROT_READ | PROT_WRITE);
  const int no_writers = access == Access::read ? F_SEAL_FUTURE_WRITE : 0;
  check_errno(::fcntl(fd(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | no_writers | F_SEAL_SEAL),
              "seal shared memory");
}

SharedMemory::SharedMemory(UniqueFd file, Access access) : file_(std::move(file)) {
  struct stat status{};
  check_errno(::fstat(fd(), &status), "look at shared memory");
  map(status.st_size, access == Access::read ? PROT_READ : PROT_READ | PROT_WRITE);
}

SharedMemory::~SharedMemory() {
  ::munmap(bytes_.data(), bytes_.size());
}

void SharedMemory::map(size_t bytes, int protection) {
  void* start = ::mmap(nullptr, bytes, protection, MAP_SHARED, fd(), 0);
  check_errno(start == MAP_FAILED ? -1 : 0, "map shared memory");
  bytes_ = {static_cast<std::uint8_t*>(start), bytes};
}

}  // namespace seawall::ipc
