#include "site/traffic_pass.hpp"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <boost/asio/io_context.hpp>

#include "base/unique_fd.hpp"

namespace seawall::site {
namespace {

struct Runner {
  Runner(Loop& loop, int fd, TrafficPass::Part part)
      : channel(fd),
        traffic_pass(loop, fd, part,
                     {.readiness = [this] { return version; },
                      .attach = [this] { attached_at = version; },
                      .freeze =
                          [this] {
                            frozen = true;
                            return *version;
                          },
                      .on_passed = [this] { passed = true; },
                      .on_alone = [this] { alone = true; }}) {}

  std::optional<rules::Version> version;
  std::optional<rules::Version> attached_at;
  bool frozen = false;
  bool passed = false;
  bool alone = false;
  UniqueFd channel;
  TrafficPass traffic_pass;
};

class TrafficPasses : public testing::Test {
 protected:
  TrafficPasses() {
    std::array<int, 2> ends{};
    ::socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends.data());
    giver.emplace(loop, ends[0], TrafficPass::Part::giver).version = {7};
    taker.emplace(loop, ends[1], TrafficPass::Part::taker);
  }

  void run_until(const bool& condition) {
    while (!condition) loop.run_one();
  }

  Loop loop;
  std::optional<Runner> giver;
  std::optional<Runner> taker;
};

TEST_F(TrafficPasses, PassOnlyToATakerWhoseRulesAreNoOlder) {
  loop.run_for(50ms);
  EXPECT_FALSE(giver->frozen);
  taker->version = {6};
  run_until(giver->frozen);
  loop.run_for(50ms);
  EXPECT_EQ(taker->attached_at, std::nullopt);
  taker->version = {7};
  run_until(giver->passed);
  EXPECT_EQ(taker->attached_at, rules::Version{7});
}

TEST_F(TrafficPasses, StayWithTheGiverIfTheTakerDies) {
  taker.reset();
  run_until(giver->alone);
  EXPECT_FALSE(giver->frozen || giver->passed);
}

}  // namespace
}  // namespace seawall::site
