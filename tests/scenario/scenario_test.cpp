#include "lab/scenario/scenario.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "tests/support/paths.hpp"

namespace seawall::scenario {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Scenario parse(std::string_view text, const Overrides& overrides = {}) {
  return parse_scenario(text, "test.toml", overrides);
}

std::string error_of(std::string_view text, const Overrides& overrides = {}) {
  try {
    parse(text, overrides);
  } catch (const InputError& error) {
    return error.what();
  }
  return "no error";
}

std::string event(std::string_view keys) {
  return fmt::format("[[event]]\nat_s = 1\n{}", keys);
}

TEST(Scenario, AnEmptyFileIsTheMissionWithoutAnAttack) {
  const Scenario scenario = parse("");
  EXPECT_EQ(scenario.sites.count, 60);
  EXPECT_EQ(scenario.clients.connections, 4'000'000);
  EXPECT_EQ(scenario.count_of(NodeKind::gateway), 6);
  EXPECT_TRUE(scenario.attacks.empty());
}

TEST(Scenario, ShippedFilesSurviveBeingWrittenAndReadAgain) {
  int files = 0;
  for (const auto& file : std::filesystem::recursive_directory_iterator(test::source_path("scenarios"))) {
    if (file.is_directory()) continue;
    const std::string text = to_toml(load_scenario(file.path()));
    EXPECT_EQ(to_toml(parse(text)), text) << file.path();
    ++files;
  }
  EXPECT_GE(files, 11);
}

TEST(Scenario, ReadsEventsInOrderOfTime) {
  const Scenario scenario = parse(R"(
    [[event]]
    at_s = 9
    do = "partition"
    target = ["site:random*3", "Origin: 1"]
    from = "controller:region=eu"
    one_way = true
    [[event]]
    at_s = 2
    do = "demand"
    rps = 4.5e5
    for_s = 3)");
  ASSERT_EQ(scenario.events.size(), 2);
  EXPECT_EQ(scenario.events[0].rps, 450'000);
  EXPECT_FALSE(scenario.events[0].connections);
  EXPECT_EQ(scenario.events[0].for_s, 3);
  EXPECT_THAT(scenario.events[1].targets, ElementsAre(Target{.pick = Pick::random, .count = 3},
                                                      Target{NodeKind::origin, Pick::index, 1}));
  EXPECT_EQ(to_string(scenario.events[1].from.at(0)), "controller:region=eu");
  EXPECT_TRUE(scenario.events[1].one_way);
}

TEST(Scenario, ReadsAnyNumberOfMerchants) {
  const Scenario scenario =
      parse("[[merchants]]\n[[merchants]]\nstart_s = 70\ncount = 3", {"merchants.rps=9"});
  ASSERT_EQ(scenario.merchants.size(), 2);
  EXPECT_EQ(scenario.merchants[0].count, 5);
  EXPECT_EQ(scenario.merchants[1].start_s, 70);
  EXPECT_EQ(scenario.merchants[1].rps, 9);
  EXPECT_EQ(parse("", {"merchants.count=2"}).merchants.at(0).count, 2);
}

TEST(Scenario, APickOfMachinesNamesSitesAndAnIndexAMachine) {
  const Scenario scenario = parse(
      "sites = { count = 4, machines = 3 }\n"
      "event = [{ at_s = 1, do = 'kill', target = ['machine:busiest*9', 'machine:11'] }]");
  EXPECT_EQ(scenario.events.at(0).targets.at(0).count, 4);
  EXPECT_EQ(scenario.events.at(0).targets.at(1).index, 11);
}

TEST(Scenario, VectorsAreReplacedAsAWhole) {
  const Attack attack = parse("[[attack]]\nvectors = { gre = 0.33, rst = 0.33, fin = 0.33 }").attacks.at(0);
  EXPECT_EQ(attack.share(Vector::syn), 0);
  EXPECT_DOUBLE_EQ(attack.share(Vector::gre), 1.0 / 3);
}

TEST(Scenario, EachPulseRampsUp) {
  const Attack attack = parse("[[attack]]\npulse_s = [10, 20]\nramp_s = 2").attacks.at(0);
  for (const auto& [time_s, intensity] :
       {std::pair{19, 0.0}, {21, 0.5}, {29, 1}, {31, 0}, {51, 0.5}, {170, 0}}) {
    EXPECT_EQ(attack.intensity(time_s), intensity) << time_s;
  }
}

TEST(Scenario, DefaultsGiveWayToASmallInternet) {
  const Attack attack = parse("internet.networks = 10\n[[attack]]").attacks.at(0);
  EXPECT_EQ(attack.networks, 10);
  EXPECT_EQ(attack.max_network_share, 0.1);
}

TEST(Scenario, ErrorsNameTheLine) {
  const std::pair<std::string, std::string> cases[] = {
      {"\n[sites]\ncuont = 3", "test.toml:3: sites.cuont is not a known key; did you mean count?"},
      {"[sites]\ncount = 0", "test.toml:2: sites.count must be from 1 to 1000"},
      {"[sites]\ncount = 2.5", ":2: sites.count must be a whole number"},
      {"[clients]\nrps = nan", ":2: clients.rps must be from"},
      {"[internet]\nsettle_s = [30, 5]", ":2: internet.settle_s must be [least, most]"},
      {"[origins]\nregions = []", ":2: origins.regions must name at least one"},
      {"[[attack]]\nstart_s = 200", ":2: attack.start_s makes the attack start at 200 s and end at 160 s"},
      {"[[attack]]\ngbps = 10", ":2: attack.gbps is impossible"},
      {"[[attack]]\nvectors = { syn = 0.5 }", ":2: attack.vectors must add up to 1"},
      {"[[attack]]\nnetworks = 2\nmax_network_share = 0.1",
       ":3: attack.max_network_share must be at least 0.5"},
      {event("do = 'kill'"), ":1: event needs the key target"},
      {event("do = 'kill'\ntarget = 'site:60'"),
       ":4: event.target names site:60, but the sites are numbered"},
      {event("do = 'kill'\ntarget = 'site:leader'"), "no site is the leader"},
      {event("do = 'kill'\ntarget = 'site:random*0'"), "must be KIND:PICK"},
      {event("do = 'pause'\ntarget = 'site:0'\ndisk = 'old'"), ":5: event.disk is not a known key"},
      {event("do = 'shift'\nshare = 0.1\ntarget = 'site:0'"), ":5: event.target is not a known key"},
      {event("do = 'slow'\ntarget = 'site:0'\nservice_ms = [1, 2]"), ":4: event.target must be an origin"},
      {event("do = 'remove'\ntarget = 'origin:0'"), ":4: event.target must be a gateway"},
      {event("do = 'kill'\ntarget = 'machine:60'"),
       ":4: event.target names machine:60, but the machines are"},
      {"[sites]\nmachines = 0", ":2: sites.machines must be"},
      {"[[attack]]\nreserve = 0.5", ":2: attack.reserve must be from 1"},
      {"[[merchants]]\ncount = 0", ":2: merchants.count must be from 1"},
      {event("do = 'demand'"), "needs the key rps or connections"},
  };
  for (const auto& [text, message] : cases) EXPECT_THAT(error_of(text), HasSubstr(message));
}

TEST(Overrides, ReachSectionsAndEntries) {
  const Scenario scenario =
      parse("[[attack]]\n[[attack]]\n" + event("do = 'kill'\ntarget = 'site:random*10'"),
            {"sites.count=8", "name=small", "clients.tls=false", "attack.gbps=500", "attack[1].regions=eu,as",
             "attack.2.vectors={syn=1}", "event.0.disk=old", "internet.settle_s=[1,2]"});
  EXPECT_EQ(scenario.name, "small");
  EXPECT_FALSE(scenario.clients.tls);
  EXPECT_EQ(scenario.internet.settle_s.max, 2);
  ASSERT_EQ(scenario.attacks.size(), 3);
  EXPECT_EQ(scenario.attacks[0].gbps, 500);
  EXPECT_EQ(scenario.attacks[1].gbps, 500);
  EXPECT_THAT(scenario.attacks[1].regions, ElementsAre(Region::eu, Region::as));
  EXPECT_EQ(scenario.attacks[2].share(Vector::syn), 1);
  EXPECT_EQ(scenario.events.at(0).disk, Disk::old);
  EXPECT_EQ(scenario.events.at(0).targets.at(0).count, 8);
}

TEST(Overrides, ErrorsNameTheOverride) {
  for (const std::string bad :
       {"sites.count=many", "site.count=3", "sites.count", "attack.5.gbps=1", "seed.x=1"}) {
    EXPECT_THAT(error_of("seed = 2", {bad}), HasSubstr(bad));
  }
}

TEST(CommandLine, GivesEventsAndAttacks) {
  const Event cut = parse_event({"partition", "site:region=eu", "from=origin:0,origin:1", "for_s=5"}, {});
  EXPECT_EQ(cut.targets.at(0).region, Region::eu);
  EXPECT_EQ(cut.from.size(), 2);
  EXPECT_EQ(parse_event({"shift", "share=0.15"}, {}).share, 0.15);
  EXPECT_THROW(parse_event({"kill"}, {}), InputError);

  const Attack attack = parse_attack({"gbps=500", "mpps=250"}, {});
  EXPECT_EQ(attack.start_s, 0);
  EXPECT_EQ(attack.end_s, 140);
}

}  // namespace
}  // namespace seawall::scenario
