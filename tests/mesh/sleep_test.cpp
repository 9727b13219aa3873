#include <gmock/gmock.h>

#include "tests/mesh/simulated_network.hpp"

namespace seawall::mesh {
namespace {

TEST(Transport, ANodeThatHasSleptThroughASessionDropsWhatWaitedForIt) {
  constexpr NodeId kGateway = config::node_id("gateway-0");
  SimulatedNetwork network({.sites = 1});
  std::vector<std::string> inbox;
  network["gateway-0"].on_receive(Topic::rules,
                                  [&](const Peer&, ByteView bytes) { inbox.emplace_back(as_text(bytes)); });
  const auto send_and_sleep = [&](std::string_view text, Duration sleep) {
    network.run_for(3s);
    network["site-0"].send_datagram(kGateway, Topic::rules, as_bytes(text));
    network.run_for(2ms);
    network.now += sleep;
    network.run_for(200ms);
  };
  send_and_sleep("after a pause", 5s);
  send_and_sleep("stale", 1h);
  send_and_sleep("fresh", 0s);
  EXPECT_THAT(inbox, testing::ElementsAre("after a pause", "fresh"));
}

}  // namespace
}  // namespace seawall::mesh
