#include "announce/flowspec.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace seawall::announce {
namespace {

struct Packet {
  IpAddress source;
  IpAddress destination;
  int protocol = 6;
  int port = 0;
  int icmp_type = 3;
  int icmp_code = 4;
  bool is_fragment = false;
};

bool matches(const FlowRule& rule, const Packet& packet) {
  const auto has = [](const Ranges& ranges, bool applies, int value) {
    const auto holds = [&](Range range) { return range.first <= value && value <= range.last; };
    return ranges.empty() || (applies && std::ranges::any_of(ranges, holds));
  };
  return rule.destination.contains(packet.destination) &&
         (!rule.source || rule.source->contains(packet.source)) &&
         has(rule.protocols, true, packet.protocol) &&
         has(rule.ports, packet.protocol == 6 || packet.protocol == 17, packet.port) &&
         has(rule.icmp_types, packet.protocol == 1, packet.icmp_type) &&
         has(rule.icmp_codes, packet.protocol == 1, packet.icmp_code) &&
         (!rule.only_fragments || packet.is_fragment);
}

/// A mesh with nested prefixes and odd ports, and orders that no sane leader would give.
struct Case {
  explicit Case(std::uint64_t seed) : random(seed) {
    for (auto left = 1 + random.below(4); left > 0; --left) {
      const Prefix& prefix = mesh.prefixes.emplace_back(address(), 22 + random.below(3));
      for (auto services = random.below(random.chance(0.8) ? 3 : 40); services > 0; --services) {
        const std::array<std::uint16_t, 6> ports{1, 2, 80, 443, 65534, 65535};
        mesh.services.push_back(
            {.endpoint = {IpAddress::from_v4(prefix.address().v4() + random.below(256)),
                          random.chance(0.5) ? ports[random.below(6)]
                                             : static_cast<std::uint16_t>(1000 + random.below(60'000))}});
      }
    }
    site.neighbours.resize(1 + random.below(3),
                           {.bgp = {.flowspec_rules = static_cast<std::uint32_t>(random.below(40))}});
    for (auto left = random.below(50); left > 0; --left) {
      filter.known_clients.push_back(random.chance(0.1)
                                         ? *Prefix::parse("2001:db8::/32")
                                         : Prefix(address(), static_cast<int>(random.below(33))));
    }
    filter.drop_junk = random.chance(0.8);
    const std::array<std::optional<double>, 8> rates{std::nullopt, 0, -1, 1e-300, 1e300, NAN, INFINITY, 1e9};
    filter.rest_bps = rates[random.below(rates.size())];
    rules = flow_rules(mesh, site, site.neighbours[0], filter);
  }

  IpAddress address() { return IpAddress::from_v4(0xcb00'0000 + random.below(1 << 12)); }

  Random random;
  config::MeshConfig mesh;
  config::Site site{.capacity_gbps = 10};
  UpstreamFilter filter;
  std::vector<FlowRule> rules;
};

// Rule by rule, so it holds in any order and for any part of them.
TEST(FlowRules, NeverCoverOthersOrTooBigOrAServiceOutrightWhateverTheOrders) {
  int policers = 0;
  for (std::uint64_t seed = 0; seed < 3000; ++seed) {
    SCOPED_TRACE(seed);
    Case made(seed);
    ASSERT_LE(made.rules.size(), made.site.neighbours[0].bgp.flowspec_rules);
    for (const FlowRule& rule : made.rules) {
      ASSERT_TRUE(std::ranges::any_of(made.mesh.prefixes,
                                      [&](const Prefix& ours) { return ours.contains(rule.destination); }));
      ASSERT_TRUE(!rule.source || rule.source->address().is_v4());
      ASSERT_LE(rule.ports.size(), 2) << "FRR would end the session";
      if (!rule.bytes_per_s) continue;
      ASSERT_FALSE(matches(rule, {made.address(), rule.destination.address(), 1}));
      for (const config::Service& service : made.mesh.services) {
        if (!matches(rule, {made.address(), service.endpoint.address, 6, service.endpoint.port})) continue;
        ASSERT_TRUE(std::isfinite(*rule.bytes_per_s) && *rule.bytes_per_s >= 10e9 / 8 / 100);
        ++policers;
      }
    }
  }
  EXPECT_GT(policers, 1000);
}

TEST(FlowRules, DropEveryKindOfJunk) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    Case made(seed);
    const std::vector<FlowRule> rules = junk_rules(made.mesh);
    const IpAddress to = made.mesh.prefixes[0].address();
    for (const Packet& packet : {Packet{{}, to, 0}, Packet{{}, to, 17, 443}, Packet{{}, to, 255},
                                 Packet{{}, to, 6, 0}, Packet{{}, to, 1, 0, 8, 4}, Packet{{}, to, 1, 0, 3, 3},
                                 Packet{.destination = to, .port = 443, .is_fragment = true}}) {
      ASSERT_TRUE(std::ranges::any_of(rules, [&](const FlowRule& rule) {
        return rule.bytes_per_s == 0 && matches(rule, packet);
      })) << seed;
    }
  }
}

TEST(FlowRules, CloseEveryPortBetweenTheServices) {
  config::MeshConfig mesh{.prefixes = {*Prefix::parse("203.0.113.0/24")}};
  for (const char* endpoint : {"203.0.113.1:80", "203.0.113.2:82", "203.0.113.1:83"})
    mesh.services.push_back({.endpoint = *Endpoint::parse(endpoint)});
  const std::vector<FlowRule> rules = junk_rules(mesh);
  ASSERT_EQ(rules.size(), 6);
  EXPECT_EQ(to_string(rules[4].ports), "0..79, 81");
  EXPECT_EQ(to_string(rules[5].ports), "84..65535");
}

TEST(FlowRules, KeepEachFamilyToItsOwnPrefixesAndItsOwnIcmp) {
  config::MeshConfig mesh{.prefixes = {*Prefix::parse("203.0.113.0/24"), *Prefix::parse("2001:db8::/48")}};
  mesh.services = {
      {.endpoint = *Endpoint::parse("203.0.113.1:443"), .second_address = IpAddress::parse("2001:db8::1")}};
  const RuleCounts counts = count_rules(mesh);
  EXPECT_EQ(counts, (RuleCounts{.junk = 10, .known_client = 1, .rest = 2}));
  const config::Site site{.capacity_gbps = 10, .neighbours = {{.bgp = {.flowspec_rules = 14}}}};
  const std::vector clients = {*Prefix::parse("3fff::/32"), *Prefix::parse("1.0.0.0/8"),
                               *Prefix::parse("2.0.0.0/8")};
  std::vector<std::string> ipv6;
  for (const FlowRule& rule : flow_rules(mesh, site, site.neighbours[0], {true, clients, 1e9})) {
    if (rule.destination.address().is_v4()) continue;
    ipv6.push_back(fmt::format("{}|{}|{}|{}", rule.source ? rule.source->to_string() : "",
                               to_string(rule.protocols), to_string(rule.icmp_types), to_string(rule.ports)));
  }
  EXPECT_THAT(ipv6, testing::ElementsAre("|0..5, 7..57||", "|59..255||", "|6, 58||", "|58|0..1, 3..255|",
                                         "|6||0..442, 444..65535", "3fff::/32|6||", "|6||"));
}

TEST(FlowRules, TakeAsManyAsThePlannerIsTold) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    Case made(seed);
    if (made.mesh.services.empty()) continue;
    const RuleCounts counts = count_rules(made.mesh);
    const int budget = counts.junk + counts.rest + 2 * counts.known_client;
    made.site.neighbours[0].bgp.flowspec_rules = budget;
    const Prefix last = *Prefix::parse("1.0.0.0/8");
    const auto rules =
        flow_rules(made.mesh, made.site, made.site.neighbours[0],
                   {true, {*Prefix::parse("3.0.0.0/8"), *Prefix::parse("2.0.0.0/8"), last}, 1e9});
    ASSERT_EQ(rules.size(), budget);
    ASSERT_EQ(std::ranges::count(rules, last, &FlowRule::source), 0);
  }
}

}  // namespace
}  // namespace seawall::announce
