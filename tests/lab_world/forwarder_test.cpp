#include "lab/world/wire/forwarder.hpp"

#include <gtest/gtest.h>

#include "lab/internet/geography.hpp"
#include "lab/world/wire/backhaul.hpp"
#include "tests/lab_world/small_world.hpp"

namespace seawall::lab::world {
namespace {

/// A wire on which every packet arrives at once, with its delay noted.
struct InstantWire : Outlet {
  struct Delivery {
    Port port;
    Bytes packet;
    Duration delay;
  };

  explicit InstantWire(scenario::Overrides overrides = {}, std::string_view text = "")
      : world(text, std::move(overrides)) {}

  void send(int /*machine*/, Port to, ByteView packet, Duration more) override {
    delay += more;
    forwarder.handle_arrival(to, packet, turn);
  }

  void write(Port to, ByteView packet, std::uint16_t /*ether_type*/) override {
    delivery = {to, {packet.begin(), packet.end()}, delay};
  }

  std::optional<Delivery> carry(Port from, const Bytes& packet) {
    delay = {};
    forwarder.handle_sent(from, from.kind == PortKind::link ? packet::build_frame({}, packet) : packet, turn);
    return std::exchange(delivery, std::nullopt);
  }

  static packet::Address service_for(const traffic::SourceHost& client) {
    return client.address.is_v4() ? kServiceAddress : internet::twin_of(kServiceAddress);
  }

  std::optional<Delivery> from_client(const traffic::SourceHost& client, std::uint16_t id = 0) {
    return carry(
        clients_port(client.timestamps),
        packet::build_tcp({.ip = {packet::address_of(client.address), service_for(client), 64, id}}));
  }

  std::optional<Delivery> to_client(const traffic::SourceHost& client, size_t bytes) {
    const Bytes payload(bytes - packet::ip_header_bytes(service_for(client)) - 20);
    return carry({PortKind::link, 0},
                 packet::build_tcp(
                     {.ip = {service_for(client), packet::address_of(client.address)}, .payload = payload}));
  }

  std::optional<Delivery> between(StationIndex from, StationIndex to) {
    const auto& stations = world.layout.stations();
    return carry({PortKind::station, from},
                 packet::build_udp({stations[from].address.v4(), stations[to].address.v4()}, 1, 1, {}));
  }

  static double share(const std::function<bool()>& arrives) {
    int count = 0;
    for (int packet = 0; packet < 5000; ++packet) count += arrives() ? 1 : 0;
    return count / 5000.0;
  }

  double backhaul_share(StationIndex from, StationIndex to) {
    return share([&] { return between(from, to).has_value(); });
  }

  SmallWorld world;
  int left = 0;
  std::map<history::Fate, int> fates;
  Forwarder forwarder{
      world.layout,
      world.population,
      {[this](int, ByteView) { ++left; }, [this](int, history::Fate fate, ByteView) { ++fates[fate]; }}};
  Conditions conditions{world.routes, std::vector<LinkCondition>(world.layout.topology.links.size()),
                        std::make_shared<Backhaul>(make_backhaul(world.layout, {}))};
  Random random{1};
  Turn turn{conditions, random, *this};
  Duration delay{};
  std::optional<Delivery> delivery;
  const traffic::SourceHost& client = world.population.clients().front();
  const StationIndex gateway = world.layout.with_role(Role::gateway).front();
  const StationIndex application = world.layout.with_role(Role::application).front();
};

TEST(Forwarder, AClientsPacketFollowsItsRouteAndTakesTheDistance) {
  InstantWire wire;
  const auto& topology = wire.world.layout.topology;
  const LinkIndex link = wire.world.routes[internet::kIpv4][wire.client.network].link;
  const auto delivery = wire.from_client(wire.client);
  EXPECT_EQ(delivery->port, (Port{PortKind::link, link}));
  EXPECT_EQ(delivery->delay, internet::one_way_delay(topology.networks[wire.client.network].location(),
                                                     topology.sites[topology.links[link].site].location));
  wire.conditions.routes[internet::kIpv4][wire.client.network] = {};
  EXPECT_FALSE(wire.from_client(wire.client));
  EXPECT_EQ(wire.fates[history::Fate::no_route], 1);
}

TEST(Forwarder, Ipv6HasRoutesOfItsOwnAndTheSameSmallPaths) {
  InstantWire wire({"clients.ipv6_share=0.4", "clients.small_mtu_share=1", "internet.flip_share=0"});
  const auto& clients = wire.world.population.clients();
  double on_ipv6 = 0;
  int elsewhere = 0;
  for (const traffic::SourceHost& host : clients) {
    if (host.address.is_v4()) continue;
    ++on_ipv6;
    const Port link{PortKind::link, wire.world.routes[internet::kIpv6][host.network].link};
    elsewhere += link.index != wire.world.routes[internet::kIpv4][host.network].link ? 1 : 0;
    ASSERT_EQ(wire.from_client(host)->port, link);
    ASSERT_EQ(wire.to_client(host, 1280)->port, clients_port(host.timestamps));
    const auto error = wire.to_client(host, 1281);
    ASSERT_EQ(error->port, link);
    ASSERT_EQ(packet::parse_too_big(error->packet)->flow.client, packet::address_of(host.address));
  }
  EXPECT_NEAR(on_ipv6 / clients.size(), 0.4, 0.04);
  EXPECT_GT(elsewhere, 0);

  std::ranges::fill(wire.conditions.routes[internet::kIpv6], internet::Route());
  for (const traffic::SourceHost& host : clients)
    ASSERT_EQ(wire.from_client(host).has_value(), host.address.is_v4());
}

TEST(Forwarder, CarriesAsManyBotsAsAnAttackHasAddresses) {
  InstantWire wire({}, "[[attack]]\nconnections_per_s = 1000\nbot_addresses = 70000");
  std::set<IpAddress> carried;
  for (const traffic::SourceHost& bot : wire.world.population.bots(0)) {
    if (wire.from_client(bot) && wire.to_client(bot, 100)) carried.insert(bot.address);
  }
  EXPECT_EQ(carried.size(), 70);
}

TEST(Forwarder, AFullLinkDropsCleanPacketsButNotBgp) {
  InstantWire wire;
  const LinkIndex link = wire.world.routes[internet::kIpv4][wire.client.network].link;
  wire.conditions.links[link].pass = 0.3;
  EXPECT_NEAR(wire.share([&] { return wire.from_client(wire.client).has_value(); }), 0.3, 0.03);
  EXPECT_NEAR(wire.fates[history::Fate::lost], 3500, 150);
  const Bytes bgp =
      packet::build_tcp({.ip = {Layout::neighbour_address(link).v4(), Layout::site_address(link).v4()}});
  EXPECT_EQ(wire.share([&] { return wire.carry(kRoutersPort, bgp).has_value(); }), 1);
}

TEST(Forwarder, SomeClientsAlternateBetweenTwoSites) {
  for (const double flip_share : {0.0, 0.2}) {
    InstantWire wire({"internet.flip_share=" + std::to_string(flip_share), "clients.nat_share=0"});
    const auto site = [&](const traffic::SourceHost& host, int id) {
      return wire.world.layout.topology.links[wire.from_client(host, id)->port.index].site;
    };
    const auto& clients = wire.world.population.clients();
    const double flipping = std::ranges::count_if(clients, [&](const auto& host) {
      return site(host, 0) != site(host, 1) && site(host, 0) == site(host, 2);
    });
    EXPECT_NEAR(flipping / clients.size(), flip_share, 0.03);
  }
}

TEST(Forwarder, ASmallPathAnswersALargePacketWithIcmpToTheAnycastAddress) {
  InstantWire wire({"clients.small_mtu_share=1", "internet.flip_share=0"});
  EXPECT_EQ(wire.to_client(wire.client, 1280)->port, clients_port(wire.client.timestamps));
  const auto error = wire.to_client(wire.client, 1281);
  EXPECT_EQ(error->port,
            (Port{PortKind::link, wire.world.routes[internet::kIpv4][wire.client.network].link}));
  EXPECT_EQ(packet::parse_too_big(error->packet)->mtu, 1280);
  EXPECT_EQ(packet::parse_too_big(error->packet)->flow.client, wire.client.address.v4());

  InstantWire wide({"clients.small_mtu_share=0"});
  EXPECT_EQ(wide.to_client(wide.client, 1500)->port.kind, PortKind::clients);
}

TEST(Forwarder, EveryPacketThatLeavesIsTappedAndOnlyTheLabsHostsGetAny) {
  InstantWire wire;
  for (const auto address :
       {*IpAddress::parse("198.51.100.7"), wire.world.layout.stations()[wire.gateway].address}) {
    EXPECT_FALSE(
        wire.carry({PortKind::link, 0}, packet::build_udp({kServiceAddress, address.v4()}, 1, 1, {})));
    EXPECT_FALSE(wire.carry(clients_port(true),
                            packet::build_udp({wire.client.address.v4(), address.v4()}, 1, 1, {})));
  }
  EXPECT_EQ(wire.left, 2);
}

TEST(Forwarder, TheBackhaulLosesItsShareButNotInsideAnOrigin) {
  InstantWire wire({"sites.backhaul_loss=0.25"});
  EXPECT_NEAR(wire.backhaul_share(0, wire.gateway), 0.75, 0.03);
  EXPECT_EQ(wire.backhaul_share(wire.gateway, wire.application), 1);
  EXPECT_EQ(wire.between(wire.gateway, wire.application)->delay, 0s);
}

TEST(Forwarder, ASharedBackhaulSuffersTheFloodedLinksLoss) {
  for (const bool shared : {false, true}) {
    InstantWire wire({shared ? "sites.backhaul_shared=true" : "sites.backhaul_shared=false"});
    wire.conditions.links[0].pass = 0.5;
    EXPECT_NEAR(wire.backhaul_share(wire.gateway, 0), shared ? 0.5 : 1, 0.03);
    EXPECT_EQ(wire.backhaul_share(0, wire.gateway), 1);
  }
}

TEST(Forwarder, ImpairmentsAddUpAndCanGoOneWay) {
  InstantWire wire;
  const Duration healthy = wire.between(0, wire.gateway)->delay;
  const Impairment slow{.from = {0}, .to = {wire.gateway}, .delay = 100ms};
  const Impairment cut{.from = {wire.gateway}, .to = {0}, .both_ways = false, .loss = 1};
  wire.conditions.backhaul =
      std::make_shared<Backhaul>(make_backhaul(wire.world.layout, {{1, slow}, {2, slow}, {3, cut}}));
  EXPECT_EQ(wire.between(0, wire.gateway)->delay, healthy + 200ms);
  EXPECT_EQ(wire.backhaul_share(wire.gateway, 0), 0);
  EXPECT_EQ(wire.backhaul_share(wire.gateway, 1), 1);
}

}  // namespace
}  // namespace seawall::lab::world
