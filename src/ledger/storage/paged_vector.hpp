#pragma once

#include <sys/mman.h>

#include <new>
#include <vector>

namespace seawall::ledger::storage {

/// Gives each array pages of its own. Huge ones spare random reads their TLB misses, and all go back to the
/// system with the array.
template <class Value>
struct PageAllocator {
  using value_type = Value;

  PageAllocator() = default;
  template <class Other>
  PageAllocator(const PageAllocator<Other>& /*other*/) {}  // NOLINT(google-explicit-constructor): as std's is

  Value* allocate(size_t count) {
    void* pages =
        ::mmap(nullptr, count * sizeof(Value), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (pages == MAP_FAILED) throw std::bad_alloc();
    ::madvise(pages, count * sizeof(Value), MADV_HUGEPAGE);
    return static_cast<Value*>(pages);
  }
  void deallocate(Value* values, size_t count) { ::munmap(values, count * sizeof(Value)); }
  bool operator==(const PageAllocator&) const = default;
};

template <class Value>
using PagedVector = std::vector<Value, PageAllocator<Value>>;

}  // namespace seawall::ledger::storage
