// Attackers that take a new IPv6 /64 for each connection.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tests/admission/market.hpp"

namespace seawall::admission {
namespace {

IpAddress address(std::string_view text) {
  return IpAddress::parse(text).value();
}

TEST(Pools, HaveIdsOfTheirOwn) {
  const IpAddress client = address("3fff:1:2:3::4");
  EXPECT_EQ(to_string(source_of(client)), "3fff:1:2:3::/64");
  EXPECT_EQ(to_string(source_of(client, 48)), "3fff:1:2::/48");
  EXPECT_EQ(to_string(source_of(client, 32)), "3fff:1::/32");
  EXPECT_EQ(to_string(source_of(address("255.255.255.254"), 48)), "255.255.255.254");
  EXPECT_NE(source_of(address("3fff:1::"), 48), source_of(address("3fff:1::"), 32));
}

/// A supervisor that is told of connections and their requests by hand.
class Rotating : public testing::Test {
 protected:
  Rotating() {
    histories.sources.count_time(1h, true);
    histories.rotations.count_time(1h, true);
  }

  /// For 0.1 s, so many clients connect from random /64s of the prefix, and each does that.
  bool tick(std::string_view prefix, int clients, const Usage& usage = {.handshakes = 1}) {
    const Prefix network = Prefix::parse(prefix).value();
    bool is_banned = false;
    now += 100ms;
    histories.rotations.count_time(100ms, true);
    for (int count = 0; count < clients; ++count) {
      const std::uint64_t hosts = network.length() == 64 ? 0 : random() >> network.length();
      const IpAddress client = address_of({source_of(network.address()).value | hosts});
      const SourceId source = histories.source_for(client, now);
      watch.on_opened(client, now);
      watch.on_usage(source, usage, now);
      is_banned |= histories.sources.record(source, usage, 1, now) == Sources::Finding::ban;
    }
    return is_banned;
  }

  [[nodiscard]] std::string source_for(std::string_view client) const {
    return to_string(histories.source_for(address(client), now));
  }

  /// Too little from each /64 for a ban of its own.
  static constexpr Usage kIgnoresRefusals{
      .requests = {.asked = 5, .refused = 5}, .repeats = 5, .eager = 5, .ignored = 5};
  static constexpr Usage kIsServed{.requests = {.asked = 1, .served = 1}, .handshakes = 1};

  Instant now{2h};
  Random random{1};
  Bytes memory = Bytes(Histories::bytes_for(1 << 16));
  Histories histories{memory};
  RotationWatch watch{histories.rotations, histories.sources};
};

TEST_F(Rotating, PoolsTheStrangersOfThatNetworkAloneAndForAWhile) {
  tick("3fff:1:2:3::/64", 1, kIsServed);
  tick("3fff:1:2::/48", 1000);
  EXPECT_EQ(source_for("3fff:1:2:4::1"), "3fff:1:2::/48");
  EXPECT_EQ(source_for("3fff:1:2:3::1"), "3fff:1:2:3::/64") << "it has a history";
  EXPECT_EQ(source_for("3fff:1:3::1"), "3fff:1:3::/64");
  tick("3fff:2::/32", 1000);
  EXPECT_EQ(source_for("3fff:2:3::1"), "3fff:2::/32");
  now += 2min;
  EXPECT_EQ(source_for("3fff:1:2:4::1"), "3fff:1:2:4::/64");
  EXPECT_EQ(source_for("3fff:2:3::1"), "3fff:2:3::/64");
}

TEST_F(Rotating, SlowlyAndSteadilyWithinA48NeverBecomesUsual) {
  for (int step = 0; step < 200; ++step, now += 10s) {
    tick("3fff:1:2::/48", 1);
    if (step > 8) ASSERT_EQ(source_for("3fff:1:2:4::1"), "3fff:1:2::/48");
  }
}

TEST_F(Rotating, IsNotOneAddressThatConnectsOften) {
  for (int step = 0; step < 300; ++step) tick("3fff:1:2:3::/64", 100);
  EXPECT_EQ(source_for("3fff:1:2:4::1"), "3fff:1:2:4::/64");
}

TEST_F(Rotating, IsNotAProvidersUsualStrangersNorASurgeEverywhere) {
  std::ranges::fill(memory, 0);
  for (int step = 0; step < 1200; ++step) tick("3fff::/29", 80);
  EXPECT_EQ(source_for("3fff:1:2:4::1"), "3fff:1:2:4::/64");
  for (int step = 0; step < 100; ++step) tick("3fff::/29", 800);
  EXPECT_EQ(source_for("3fff:1:2:4::1"), "3fff:1:2:4::/64");
}

TEST_F(Rotating, DoesNotEscapeABanUnlessThatWouldHitOthers) {
  const auto is_banned = [&](std::string_view prefix, const char* neighbour = nullptr) {
    bool banned = false;
    if (neighbour != nullptr) tick(neighbour, 1, kIsServed);
    for (int step = 0; step < 100; ++step) {
      if (neighbour != nullptr) tick(neighbour, 1, kIsServed);
      banned |= tick(prefix, 10, kIgnoresRefusals);
    }
    return banned;
  };
  EXPECT_TRUE(is_banned("3fff:1:2::/48"));
  EXPECT_TRUE(histories.sources.is_banned(histories.source_for(address("3fff:1:2:abc::1"), now), now));
  EXPECT_FALSE(is_banned("3fff:1:3::/48", "3fff:1:3:7::/64"));
  EXPECT_FALSE(is_banned("3fff:2::/32"));
  EXPECT_EQ(histories.sources.judge(histories.source_for(address("3fff:2:9::1"), now), {.requests = {1}}, now)
                .weight,
            kFlooder);
}

TEST_F(Rotating, AfterEachBanEndsWithTheThird) {
  for (const char* banned : {"3fff:1:2:1::", "3fff:1:2:2::", "3fff:1:2:3::"}) {
    EXPECT_EQ(source_for("3fff:1:2:4::1"), "3fff:1:2:4::/64");
    histories.rotations.record_ban(source_of(address(banned)), now += 10s);
  }
  EXPECT_EQ(source_for("3fff:1:2:4::1"), "3fff:1:2::/48");
  EXPECT_EQ(source_for("3fff:1:3::1"), "3fff:1:3::/64");
}

TEST_F(Rotating, DoesNotHideAHoardOfConnections) {
  Sockets sockets(1);
  for (std::uint64_t id = 0; id < 200; ++id) {
    const IpAddress client = address_of({0x3fff'0001'0002'0000 + id % 2 * (id << 32) + id});
    sockets.open(id, client, true, prefix_of(histories.source_for(client, now)).length());
    watch.on_opened(client, now);
  }
  const std::vector<Sockets::ConnectionId> evicted = sockets.evict(50, false, histories.sources, now);
  EXPECT_EQ(evicted.size(), 50);
  for (const Sockets::ConnectionId id : evicted)
    EXPECT_EQ(id % 2, 0) << "the odd ones are all in different networks";
}

class RotatingFloods : public testing::TestWithParam<const char*> {};

// The last two lie among customers.
INSTANTIATE_TEST_SUITE_P(From, RotatingFloods,
                         testing::Values("3fff:bad:1::/48", "3fff:bad::/32", "3fff:3:1::/48", "3fff:3::/32"));

TEST_P(RotatingFloods, ThatCopyShoppersLeaveThemTheirService) {
  Market market({.origins = 3, .gateways = 2, .cap = 240, .shards = 2}, 0.83);
  market.ipv6_share = 0.4;
  market.run_for(1min);
  market.add(2.5, market.bots, [&] {
    Call call = market.shopping_at(market.some_merchant());
    call.ipv6 = market.ipv6_within(GetParam());
    return call;
  });
  market.run_for(10s);
  market.begin_scoring();
  market.run_for(30s);
  fmt::print("{}: merchants {:.1f}%, shoppers {:.1f}%\n", GetParam(), 100 * market.merchants.share(),
             100 * market.shoppers.share());
  EXPECT_GE(market.large_merchants.share(), 0.99);
  EXPECT_GE(market.merchants.share(), 0.99);
  // A twentieth of the shoppers share that provider.
  EXPECT_GE(market.shoppers.share(), GetParam() == std::string_view("3fff:3::/32") ? 0.92 : 0.97);
}

}  // namespace
}  // namespace seawall::admission
