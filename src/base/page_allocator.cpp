#include "base/page_allocator.hpp"

#include <sys/mman.h>

#include <cstdint>
#include <new>

namespace seawall {
namespace {

constexpr std::size_t kPageBytes = 4 << 10;
constexpr std::size_t kLeastMappedBytes = 64 << 10;

constexpr std::size_t round_up(std::size_t number, std::size_t unit) {
  return (number + unit - 1) / unit * unit;
}

}  // namespace

void* allocate_pages(std::size_t bytes) {
  if (bytes < kLeastMappedBytes) return ::operator new(bytes, std::align_val_t{kCacheLineBytes});
  bytes = round_up(bytes, kPageBytes);
  // A huge page must be aligned, so this maps one more and trims both ends.
  const std::size_t spare = bytes < kHugePageBytes ? 0 : kHugePageBytes;
  void* mapped = ::mmap(nullptr, bytes + spare, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapped == MAP_FAILED) throw std::bad_alloc();
  if (spare == 0) return mapped;
  const auto address = reinterpret_cast<std::uintptr_t>(mapped);
  const std::size_t before = round_up(address, kHugePageBytes) - address;
  char* start = static_cast<char*>(mapped) + before;
  if (before > 0) ::munmap(mapped, before);
  ::munmap(start + bytes, spare - before);
  ::madvise(start, bytes, MADV_HUGEPAGE);
  return start;
}

void free_pages(void* start, std::size_t bytes) {
  if (bytes < kLeastMappedBytes) return ::operator delete(start, std::align_val_t{kCacheLineBytes});
  ::munmap(start, bytes);
}

}  // namespace seawall
