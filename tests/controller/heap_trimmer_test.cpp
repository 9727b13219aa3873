#include "controller/heap_trimmer.hpp"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <thread>

#include "tests/proxy_support/peers.hpp"

namespace seawall::controller {
namespace {

TEST(HeapTrimmer, ReturnsAThreadsBurstAlthoughALittleOfItIsStillInUse) {
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
  GTEST_SKIP() << "the sanitizer has an allocator of its own";
#endif
  constexpr size_t kBlocks = 2000;
  constexpr size_t kBlockBytes = 25'000;
  constexpr double kBurstBytes = kBlocks * kBlockBytes;
  Loop loop;
  const HeapTrimmer trimmer(loop, 10ms);
  const auto growth = [before = test::resident_bytes(::getpid())] {
    return test::resident_bytes(::getpid()) - before;
  };
  std::string last;
  std::jthread([&] {
    std::vector<std::string> burst(kBlocks, std::string(kBlockBytes, 'x'));
    last = std::move(burst.back());
  }).join();
  ASSERT_GT(growth(), 0.9 * kBurstBytes);

  for (int tries = 0; tries < 500 && growth() > 0.1 * kBurstBytes; ++tries) loop.run_for(20ms);
  EXPECT_LE(growth(), 0.1 * kBurstBytes);
}

}  // namespace
}  // namespace seawall::controller
