#include "proxy/unconfirmed/requests.hpp"

#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>

#include "tests/proxy_support/rig.hpp"

namespace seawall::test {
namespace {

// After a crash, the next run holds no more permits for an application than its line in the record says.
TEST(UnconfirmedRequests, BarsAnApplicationUntilItHasLeftTheRecord) {
  const Application application;
  const TempDirectory folder;
  const Path record = folder.path() / "barred";
  Loop loop;
  proxy::UnconfirmedRequests unconfirmed_requests(loop, plain_setup({application.endpoint()}), 0s, record);
  const auto review = [&] {
    unconfirmed_requests.review([](const Endpoint&) { return proxy::UnconfirmedRequests::Traffic(); });
  };
  review();
  ASSERT_TRUE(eventually([&] {
    loop.poll();
    return !unconfirmed_requests.doubts_previous_run();
  }));
  ASSERT_THAT(read_file(record), testing::HasSubstr(application.endpoint().to_string()));
  EXPECT_TRUE(unconfirmed_requests.bars(application.endpoint()));
  review();
  EXPECT_EQ(read_file(record), "");
  EXPECT_FALSE(unconfirmed_requests.bars(application.endpoint()));
}

}  // namespace
}  // namespace seawall::test
