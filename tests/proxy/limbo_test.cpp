#include "proxy/limbo.hpp"

#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>

#include "tests/proxy_support/rig.hpp"

namespace seawall::test {
namespace {

// After a crash, the next run holds no more permits for an application than its line in the record says.
TEST(Limbo, BarsAnApplicationUntilItHasLeftTheRecord) {
  const Application application;
  const TempDirectory folder;
  const Path record = folder.path() / "barred";
  Loop loop;
  proxy::Limbo limbo(loop, plain_setup({application.endpoint()}), 0s, record);
  const auto review = [&] { limbo.review([](const Endpoint&) { return proxy::Limbo::Traffic(); }); };
  review();
  ASSERT_TRUE(eventually([&] {
    loop.poll();
    return !limbo.doubts_previous_run();
  }));
  ASSERT_THAT(read_file(record), testing::HasSubstr(application.endpoint().to_string()));
  EXPECT_TRUE(limbo.bars(application.endpoint()));
  review();
  EXPECT_EQ(read_file(record), "");
  EXPECT_FALSE(limbo.bars(application.endpoint()));
}

}  // namespace
}  // namespace seawall::test
