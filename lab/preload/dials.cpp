#include "dials.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>

namespace seawall::lab::preload {

const Dials& dials() {
  static const Dials untouched{};
  static const void* const mapped = [] {
    const char* path = std::getenv("LAB_DIALS");
    const int file = path != nullptr ? ::open(path, O_RDONLY | O_CLOEXEC) : -1;
    const void* memory = ::mmap(nullptr, sizeof(Dials), PROT_READ, MAP_SHARED, file, 0);
    ::close(file);
    return memory;
  }();
  return mapped == MAP_FAILED ? untouched : *static_cast<const Dials*>(mapped);
}

}  // namespace seawall::lab::preload
