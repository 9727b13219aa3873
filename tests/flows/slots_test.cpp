// A cookie names its gateway by a slot, which must outlast changes to the other gateways.
#include "tests/flows/rig.hpp"

namespace seawall::flows {
namespace {

class Slots : public Rig {
 protected:
  /// Whether a handshake that the gateway began before the reload ends there after it, at another site.
  bool handshake_outlasts(size_t gateway, const std::function<void()>& reload) {
    for (const config::Gateway* one : config.gateway_slots()) config.recorded_slots.push_back(one->name);
    route = [](const packet::TcpPacket& segment) {
      return segment.flags == packet::kSyn ? std::optional<size_t>(0) : std::nullopt;
    };
    const UniqueFd client = dial();
    reload();
    advance(1s);
    route = [](const auto&) { return 1; };
    say(client, "hello");
    return eventually([&] { return !gateways[gateway]->accepted.empty(); });
  }
};

TEST_F(Slots, AHandshakeOutlastsAReordering) {
  EXPECT_TRUE(handshake_outlasts(0, [&] { std::ranges::reverse(config.origins); }));
}

TEST_F(Slots, AHandshakeOutlastsTheRemovalOfAnotherGateway) {
  kill_gateway(0);
  advance(5s);
  EXPECT_TRUE(handshake_outlasts(1, [&] { config.origins.erase(config.origins.begin()); }));
}

}  // namespace
}  // namespace seawall::flows
