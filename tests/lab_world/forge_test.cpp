#include "lab/world/flood/forge.hpp"

#include <gtest/gtest.h>

#include "tests/lab_world/small_world.hpp"

namespace seawall::lab::world {
namespace {

using namespace packet;
constexpr int kPackets = 10'000;

struct Flood {
  explicit Flood(const std::string& keys, bool forges = true, Family family = internet::kIpv4)
      : world("[[attack]]\n" + keys) {
    const Forge forge(world.layout, world.population, world.scenario.attacks.front());
    Random random(1);
    for (Bytes& packet : packets)
      packet = forge.make({.network = 500, .share = 1, .forges = forges}, random, family);
  }

  [[nodiscard]] double share(const std::function<bool(ByteView)>& holds) const {
    return static_cast<double>(std::ranges::count_if(packets, holds)) / kPackets;
  }

  /// With the preamble, checksum and gap.
  [[nodiscard]] double mean_frame_bytes() const {
    double bytes = 0;
    for (const Bytes& packet : packets) bytes += 24 + 14.0 + packet.size();
    return bytes / kPackets;
  }

  SmallWorld world;
  std::vector<Bytes> packets{kPackets};
};

auto has_flags(std::uint8_t flags) {
  return [flags](ByteView packet) {
    const auto tcp = parse_tcp(packet);
    return tcp && (tcp->flags & ~kPsh) == flags && tcp->destination_port == 443 && checksums_hold(packet);
  };
}

auto has_protocol(std::uint8_t protocol) {
  return [protocol](ByteView packet) { return parse_ip(packet)->protocol == protocol; };
}

std::uint16_t source_port(ByteView packet) {
  return packet[20] << 8 | packet[21];
}

TEST(Forge, MakesIpv6FromEverNewAddressesOfItsNetwork) {
  const Flood flood(
      "ipv6_share = 1\nvectors = { syn = 0.3, ack = 0.2, udp = 0.2, icmp = 0.2, fragment = 0.1 }", false,
      internet::kIpv6);
  const Prefix network = internet::twin_of(flood.world.layout.topology.networks[500].prefix);
  std::set<std::uint64_t> subnets;
  for (const Bytes& packet : flood.packets) {
    const Ip ip = parse_ip(packet).value().ip;
    ASSERT_TRUE(checksums_hold(packet) && packet.size() <= 1500);
    ASSERT_TRUE(network.contains(ip_address_of(ip.source)) &&
                ip.destination == internet::twin_of(kServiceAddress));
    subnets.insert(ip.source.high);
  }
  EXPECT_GT(subnets.size(), 0.99 * kPackets);
  EXPECT_NEAR(flood.share(has_flags(kSyn)), 0.3, 0.02);
  EXPECT_NEAR(flood.share(has_protocol(kIcmpv6)), 0.2, 0.02);
}

TEST(Forge, MakesEachVector) {
  const std::map<std::string, std::function<bool(ByteView)>> vectors{
      {"syn", has_flags(kSyn)},
      {"ack", has_flags(kAck)},
      {"rst", has_flags(kRst)},
      {"fin", has_flags(kFin | kAck)},
      {"synack", has_flags(kSyn | kAck)},
      {"udp", [](ByteView packet) { return has_protocol(kUdp)(packet) && source_port(packet) >= 32768; }},
      {"reflection",
       [](ByteView packet) { return has_protocol(kUdp)(packet) && source_port(packet) < 12000; }},
      {"icmp", has_protocol(kIcmp)},
      {"gre", has_protocol(kGre)},
      {"fragment", [](ByteView packet) { return (packet[6] << 8 & kMoreFragments) != 0; }},
      {"malformed", [](ByteView packet) { return !has_flags(kSyn)(packet) && !has_flags(kAck)(packet); }}};
  ASSERT_EQ(vectors.size(), scenario::kVectorCount);
  for (const auto& [name, holds] : vectors) {
    const Flood flood("vectors = { " + name + " = 1 }");
    EXPECT_EQ(flood.share(holds), 1) << name;
    EXPECT_EQ(flood.share(
                  [](ByteView packet) { return Bytes(&packet[16], &packet[20]) == Bytes{203, 0, 113, 10}; }),
              1)
        << name;
  }
}

TEST(Forge, MixesVectorsByTheirShares) {
  const Flood flood("");
  EXPECT_NEAR(flood.share(has_flags(kSyn)), 0.4, 0.02);
  EXPECT_NEAR(flood.share(has_flags(kAck)), 0.25, 0.02);
  EXPECT_NEAR(flood.share(has_protocol(kUdp)), 0.35, 0.02);
}

TEST(Forge, SizesFollowFromBitsOverPackets) {
  EXPECT_NEAR(Flood("gbps = 2000\nmpps = 900").mean_frame_bytes(), 278, 10);
  EXPECT_NEAR(Flood("gbps = 1000\nmpps = 100").mean_frame_bytes(), 1250, 20);
  EXPECT_NEAR(Flood("gbps = 400\nmpps = 100\nvectors = { syn = 1 }").mean_frame_bytes(), 500, 15);
}

TEST(Forge, OnlyForgingNetworksUseOtherAddresses) {
  for (const bool forges : {false, true}) {
    const Flood flood("spoof_clean_share = 0.2", forges);
    const auto source = [](ByteView packet) { return parse_ip(packet)->ip.source.v4(); };
    const double own = flood.share([&](ByteView packet) {
      return flood.world.layout.topology.network_of(IpAddress::from_v4(source(packet))) == 500;
    });
    const double clean = flood.share(
        [&](ByteView packet) { return flood.world.population.find_client(source(packet)) != nullptr; });
    EXPECT_NEAR(own, forges ? 0 : 1, 0.02);
    EXPECT_NEAR(clean, forges ? 0.2 : 0, 0.02);
  }
}

TEST(Forge, SynsHaveTheOptionsOfCleanClients) {
  const Flood flood("vectors = { syn = 1 }");
  EXPECT_EQ(
      flood.share([](ByteView packet) { return parse_tcp(packet)->options.mss == 1460 && packet[8] == 64; }),
      1);
  EXPECT_NEAR(flood.share([](ByteView packet) { return !parse_tcp(packet)->options.timestamps; }), 0.3, 0.02);
}

}  // namespace
}  // namespace seawall::lab::world
