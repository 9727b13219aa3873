#include "proxy/unconfirmed/requests.hpp"

#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>

#include "base/network_namespace.hpp"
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

TEST(Orphans, AsksAfterManyConnectionsInTurns) {
  NetworkNamespace::create().visit([] {
    Loop loop;
    proxy::Orphans orphans(loop, [](const Endpoint&) { return true; }, {});
    const Endpoint closed = Endpoint::parse("127.0.0.1:80").value();
    for (std::uint16_t port = 20'000; port < 22'500; ++port)
      orphans.hold_for({{closed.address, port}, closed}, std::make_shared<bool>());
    orphans.look(Clock::now());
    orphans.look(Clock::now());
    EXPECT_GE(orphans.count_at(closed), 1500);
    EXPECT_TRUE(eventually([&] {
      orphans.look(Clock::now());
      return orphans.held().empty();
    }));
  });
}

TEST(Orphans, KeepOnlyTheirOwnPermitsWhileTheirServerIsOutOfReach) {
  NetworkNamespace::create().visit([] {
    Loop loop;
    proxy::Orphans orphans(loop, [](const Endpoint&) { return true; }, {});
    const auto hold_for = [&](const char* own, const char* server) {
      const auto permit = std::make_shared<bool>();
      orphans.hold_for({Endpoint::parse(own).value(), Endpoint::parse(server).value()}, permit);
      return std::weak_ptr(permit);
    };
    const auto of_returned = hold_for("127.0.0.1:20000", "127.0.0.1:80");
    const auto of_absent = hold_for("127.0.0.1:20001", "192.0.2.1:80");
    EXPECT_TRUE(eventually([&] {
      orphans.look(Clock::now());
      return of_returned.expired();
    }));
    EXPECT_FALSE(of_absent.expired());
  });
}

}  // namespace
}  // namespace seawall::test
