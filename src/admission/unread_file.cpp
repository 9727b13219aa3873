#include "admission/unread_file.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include "base/error.hpp"
#include "base/unique_fd.hpp"

namespace seawall::admission {

UnreadFile::UnreadFile(const Path& file) {
  const UniqueFd descriptor(open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  check_errno(descriptor.get(), "open " + file.string());
  errno = posix_fallocate(descriptor.get(), 0, sizeof *count_);
  check_errno(errno == 0 ? 0 : -1, "write " + file.string());
  void* memory = mmap(nullptr, sizeof *count_, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor.get(), 0);
  check_errno(memory == MAP_FAILED ? -1 : 0, "map " + file.string());
  count_ = static_cast<std::uint32_t*>(memory);
}

UnreadFile::~UnreadFile() {
  munmap(count_, sizeof *count_);
}

}  // namespace seawall::admission
