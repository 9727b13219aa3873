#pragma once

#include <cstddef>

namespace seawall {

constexpr std::size_t kCacheLineBytes = 64;
constexpr std::size_t kHugePageBytes = 2 << 20;

/// `bytes` must be the same in both calls. Throws std::bad_alloc.
void* allocate_pages(std::size_t bytes);
void free_pages(void* start, std::size_t bytes);

/// Gives each large array pages of its own. Huge ones spare random reads their TLB misses, and all go back to
/// the system with the array.
template <class Value>
struct PageAllocator {
  using value_type = Value;

  PageAllocator() = default;
  template <class Other>
  PageAllocator(const PageAllocator<Other>& /*other*/) {}  // NOLINT(google-explicit-constructor): as std's is

  Value* allocate(std::size_t count) {
    static_assert(alignof(Value) <= kCacheLineBytes);
    return static_cast<Value*>(allocate_pages(count * sizeof(Value)));
  }
  void deallocate(Value* values, std::size_t count) { free_pages(values, count * sizeof(Value)); }
  bool operator==(const PageAllocator&) const = default;
};

}  // namespace seawall
