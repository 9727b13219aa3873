// The scenario's keys that decide who the clients are and when their requests are due.
#include <map>
#include <set>

#include "bench.hpp"

namespace seawall::lab::test {
namespace {

using traffic::Arrival;
using traffic::SourceHost;

constexpr double kScale = 1000;

scenario::Scenario scenario_with(const scenario::Overrides& settings, std::string_view text = "") {
  return scenario::parse_scenario(text, "the test", settings);
}

std::vector<Arrival> arrivals(const scenario::Overrides& settings, std::string_view text = "") {
  return traffic::Schedule(scenario_with(settings, text), kScale).advance(100);
}

template <class Counts>
double requests(const std::vector<Arrival>& all, const Counts& counts) {
  double sum = 0;
  for (const Arrival& arrival : all) sum += counts(arrival) ? arrival.requests : 0;
  return sum;
}

double rate(const std::vector<Arrival>& all, double from_s, double until_s) {
  return requests(all,
                  [&](const Arrival& arrival) { return arrival.at_s >= from_s && arrival.at_s < until_s; }) /
         (until_s - from_s);
}

template <class Has>
double share_of_clients(const scenario::Overrides& settings, const Has& has) {
  const traffic::Population population(scenario_with(settings), kScale, source_networks());
  return static_cast<double>(std::ranges::count_if(population.clients(), has)) / population.clients().size();
}

TEST(Schedule, TheSeedAloneFixesIt) {
  const auto digest = [](const std::vector<Arrival>& all) {
    std::string text;
    for (const Arrival& arrival : all)
      text += fmt::format("{} {} {};", arrival.at_s, arrival.slot, arrival.requests);
    return stable_hash(text);
  };
  traffic::Schedule in_pieces(scenario_with({}), kScale);
  std::vector<Arrival> pieces;
  for (const double until_s : {0.0137, 3.3, 100.0})
    std::ranges::copy(in_pieces.advance(until_s), std::back_inserter(pieces));
  EXPECT_EQ(digest(pieces), digest(arrivals({})));
  EXPECT_NE(digest(pieces), digest(arrivals({"seed=2"})));
}

TEST(Schedule, RpsSetsTheRate) {
  EXPECT_NEAR(rate(arrivals({}), 0, 100), 300, 6);
  EXPECT_NEAR(rate(arrivals({"clients.rps=50000"}), 0, 100), 50, 3);
}

TEST(Schedule, ConnectionsSetsHowManySlotsAreUsed) {
  std::set<size_t> slots;
  for (const Arrival& arrival : arrivals({"clients.connections=500000"})) slots.insert(arrival.slot);
  EXPECT_EQ(slots.size(), 500);
}

TEST(Schedule, ConnectionSkewFavoursSomeButKeepsTheirRequestsASecondApart) {
  const auto busiest = [](const Arrival& arrival) { return arrival.slot < 100; };
  EXPECT_NEAR(requests(arrivals({"clients.connection_skew=0"}), busiest), 30'000.0 / 40, 150);
  const std::vector<Arrival> skewed = arrivals({"clients.connection_skew=2"});
  EXPECT_GT(requests(skewed, busiest), 7000);
  EXPECT_NEAR(rate(skewed, 0, 100), 300, 6);
  std::map<size_t, double> last_s;
  for (const Arrival& arrival : skewed) {
    if (!arrival.retires_connection && last_s.contains(arrival.slot))
      ASSERT_GE(arrival.at_s - last_s[arrival.slot], 1);
    last_s[arrival.slot] = arrival.at_s;
  }
}

TEST(Schedule, LifetimeSetsHowOftenConnectionsAreReplaced) {
  EXPECT_NEAR(std::ranges::count(arrivals({}), true, &Arrival::retires_connection), 4000.0 * 100 / 300, 120);
  EXPECT_NEAR(std::ranges::count(arrivals({"clients.lifetime_s=50"}), true, &Arrival::retires_connection),
              8000, 300);
}

TEST(Schedule, PipeliningSendsBurstsOfTwoToFourAtTheSameRate) {
  const auto burst_sizes = [](const std::vector<Arrival>& all) {
    std::set<int> sizes;
    for (const Arrival& arrival : all) sizes.insert(arrival.requests);
    return sizes;
  };
  EXPECT_THAT(burst_sizes(arrivals({"clients.pipelining_share=0"})), testing::ElementsAre(1));
  EXPECT_THAT(burst_sizes(arrivals({"clients.pipelining_share=1"})), testing::ElementsAre(2, 3, 4));
  EXPECT_NEAR(rate(arrivals({"clients.pipelining_share=1"}), 0, 100), 300, 6);
}

TEST(Schedule, DemandRampsUpAndComesBack) {
  const std::vector<Arrival> all = arrivals({}, R"(
    [[event]]
    at_s = 20
    do = "demand"
    rps = 600000
    connections = 5000000
    ramp_s = 10
    for_s = 40)");
  EXPECT_NEAR(rate(all, 0, 20), 300, 15);
  EXPECT_NEAR(rate(all, 20, 30), 450, 25);
  EXPECT_NEAR(rate(all, 30, 60), 600, 15);
  EXPECT_NEAR(rate(all, 70, 100), 300, 15);
  EXPECT_EQ(std::ranges::max(all, {}, &Arrival::slot).slot, 4999);
  EXPECT_EQ(std::ranges::count(all, 0, &Arrival::requests), 1000);
}

TEST(Schedule, OfOverlappingDemandsTheLaterCountsAndBothEnd) {
  const std::vector<Arrival> all = arrivals({}, R"(event = [
    { at_s = 10, do = "demand", rps = 600000, for_s = 30 },
    { at_s = 25, do = "demand", rps = 100000, for_s = 35 },
    { at_s = 70, do = "demand", rps = 500000 },
    { at_s = 80, do = "demand", rps = 200000, for_s = 10 }])");
  EXPECT_NEAR(rate(all, 10, 25), 600, 25);
  EXPECT_NEAR(rate(all, 25, 40), 100, 25);
  EXPECT_NEAR(rate(all, 40, 60), 100, 25);
  EXPECT_NEAR(rate(all, 60, 70), 300, 25);
  EXPECT_NEAR(rate(all, 80, 90), 200, 25);
  EXPECT_NEAR(rate(all, 90, 100), 500, 25);
}

TEST(Schedule, ItsPartsAddUpToTheWhole) {
  constexpr size_t kParts = 7;
  const scenario::Scenario scenario = scenario_with({"clients.connections=1000000"});
  std::vector<Arrival> all;
  for (size_t part = 0; part < kParts; ++part) {
    for (Arrival arrival : traffic::Schedule(scenario, kScale, {part, kParts}).advance(100)) {
      arrival.slot = arrival.slot * kParts + part;
      all.push_back(arrival);
    }
  }
  const auto busiest = [](const Arrival& arrival) { return arrival.slot < 100; };
  EXPECT_NEAR(rate(all, 0, 100), 300, 6);
  EXPECT_EQ(std::ranges::max(all, {}, &Arrival::slot).slot, 999);
  EXPECT_NEAR(requests(all, busiest), requests(arrivals({"clients.connections=1000000"}), busiest), 600);
  EXPECT_NEAR(std::ranges::count(all, true, &Arrival::retires_connection), 1000.0 * 100 / 300, 60);
}

TEST(Population, EachPartsHostsAreOnOneMachine) {
  const traffic::Population population(scenario_with({}), 100, source_networks(), 3);
  ASSERT_EQ(population.parts(), 12);
  for (size_t part = 0; part < population.parts(); ++part) {
    const std::vector<SourceHost> hosts = population.hosts_of(part);
    EXPECT_EQ(hosts.size(), 2 * 3334);
    for (const SourceHost& host : hosts) ASSERT_EQ(host.witness(3), part % 3);
  }
}

TEST(Population, MerchantsAreCleanClientsThatMoveNobodyElse) {
  const traffic::Population without(scenario_with({}), kScale, source_networks());
  const traffic::Population with(scenario_with({"merchants.count=3"}), kScale, source_networks());
  EXPECT_TRUE(std::ranges::equal(with.hosts_of(0), without.clients(), {}, &SourceHost::address,
                                 &SourceHost::address));
  ASSERT_EQ(with.merchants().size(), 3);
  for (const SourceHost& merchant : with.merchants())
    EXPECT_TRUE(with.find_client(merchant.address.v4())->merchant);
}

TEST(Population, ACrowdedNetworkKeepsItsShareOfClientsAndRoomForBots) {
  std::vector<traffic::SourceNetwork> networks = source_networks();
  networks[7] = {*Prefix::parse("240.7.0.0/24"), 255, {1000}};
  const traffic::Population population(
      scenario_with({"clients.nat_share=0", "attack.connections_per_s=1", "attack.bot_addresses=50000"}),
      kScale, networks, 2);
  EXPECT_NEAR(std::ranges::count(population.clients(), 7, &SourceHost::network), 4000, 150);
  for (const SourceHost& host : population.hosts_of(1)) {
    ASSERT_EQ(host.witness(2), 1);
    ASSERT_EQ(host.timestamps, population.find_client(host.address.v4())->timestamps);
  }
  EXPECT_GT(std::ranges::count(population.bots(0), 7, &SourceHost::network), 40);
  for (const SourceHost& bot : population.bots(0))
    EXPECT_EQ(population.find_client(bot.address.v4()), nullptr);
}

TEST(Population, SharesOfClientsLackTimestampsOrHaveASmallPath) {
  EXPECT_NEAR(
      share_of_clients({"clients.nat_share=0"}, [](const SourceHost& host) { return !host.timestamps; }), 0.3,
      0.02);
  EXPECT_EQ(share_of_clients({"clients.no_timestamps_share=0"},
                             [](const SourceHost& host) { return !host.timestamps; }),
            0);
  EXPECT_NEAR(share_of_clients({"clients.small_mtu_share=0.5", "clients.nat_share=0"},
                               [](const SourceHost& host) { return host.small_mtu; }),
              0.5, 0.02);
}

TEST(Population, NatClientsShareAnAddressWithAHundredOthers) {
  const scenario::Scenario scenario = scenario_with({"clients.nat_share=0.25"});
  const traffic::Population population(scenario, kScale, source_networks());
  std::map<IpAddress, int> clients_at;
  for (const SourceHost& host : population.clients()) {
    ++clients_at[host.address];
    ASSERT_EQ(host.timestamps, population.find_client(host.address.v4())->timestamps);
  }
  EXPECT_NEAR(std::ranges::count_if(clients_at, [](const auto& entry) { return entry.second == 100; }), 20,
              2);
  EXPECT_NEAR(std::ranges::count_if(clients_at, [](const auto& entry) { return entry.second == 1; }), 6000,
              150);
}

TEST(Population, ClientsFollowTheNetworksWeights) {
  std::vector<traffic::SourceNetwork> networks = source_networks();
  networks[7].client_weight = 255;
  const traffic::Population population(scenario_with({"clients.nat_share=0"}), kScale, networks);
  EXPECT_NEAR(std::ranges::count(population.clients(), 7, &SourceHost::network), 4000, 150);
  for (const SourceHost& host : population.clients())
    ASSERT_TRUE(networks[host.network].prefix.contains(host.address));
}

TEST(Population, BotsHaveAddressesOfTheirOwnInTheAttacksNetworks) {
  const traffic::Population population(
      scenario_with({}, "[[attack]]\nconnections_per_s = 1\nbot_addresses = 70000"), kScale,
      source_networks());
  ASSERT_EQ(population.bots(0).size(), 70);
  for (const SourceHost& bot : population.bots(0)) {
    EXPECT_LT(bot.network, 10);
    EXPECT_EQ(population.find_client(bot.address.v4()), nullptr);
  }
}

}  // namespace
}  // namespace seawall::lab::test
