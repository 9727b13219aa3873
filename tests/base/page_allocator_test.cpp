#include "base/page_allocator.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <span>

namespace seawall {
namespace {

TEST(PageAllocator, GivesWholeAlignedArraysAndReturnsLargeOnesToTheSystem) {
  PageAllocator<char> allocator;
  for (const size_t bytes : {size_t{1}, size_t{65'535}, size_t{65'536}, kHugePageBytes - 5000, kHugePageBytes,
                             2 * kHugePageBytes + 1}) {
    const std::span array(allocator.allocate(bytes), bytes);
    const bool is_huge = bytes >= kHugePageBytes;
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(array.data()) % (is_huge ? kHugePageBytes : kCacheLineBytes),
              0);
    std::ranges::fill(array, 'x');
    EXPECT_EQ(std::ranges::count(array, 'x'), bytes);
    allocator.deallocate(array.data(), bytes);
    if (is_huge) EXPECT_NE(::msync(array.data(), bytes, MS_ASYNC), 0) << "still mapped";
  }
}

}  // namespace
}  // namespace seawall
