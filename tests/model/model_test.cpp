#include "lab/model/model.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/model/mesh.hpp"
#include "lab/model/peacetime.hpp"
#include "tests/support/open_bug.hpp"
#include "tests/support/paths.hpp"

namespace seawall::model {
namespace {

using lab::report::Report;

Outcome play(const std::string& name, PolicyName policy, const scenario::Overrides& overrides = {},
             Aids aids = {}) {
  const scenario::Scenario scenario =
      scenario::load_scenario(test::source_path("scenarios/" + name + ".toml"), overrides);
  return run_model(scenario, internet::generate_topology(scenario), policy, aids);
}

Report play_text(const std::string& toml, PolicyName policy = PolicyName::fixed) {
  const scenario::Scenario scenario = scenario::parse_scenario(toml, "test");
  return run_model(scenario, internet::generate_topology(scenario), policy).report;
}

/// A fifth of the mission, for the tests that need the planner but not its figures.
scenario::Overrides smaller(scenario::Overrides more = {}) {
  more.insert(more.end(), {"internet.networks=1000", "sites.count=12", "attack.networks=160"});
  return more;
}

double median(std::vector<double> values) {
  std::ranges::sort(values);
  return (values[values.size() / 2] + values[(values.size() - 1) / 2]) / 2;
}

TEST(Clients, GiveUpOnADeadSiteHoweverTheirTimeoutRounds) {
  const Report report = play_text(
      "duration_s = 60\nsites.count = 1\ninternet.networks = 50\nclients.timeout_s = 10\n"
      "[[event]]\nat_s = 5\ndo = 'power_off'\ntarget = 'site:0'");
  EXPECT_LT(*report.on_time, 0.05);
}

TEST(Origins, BoundWhatIsOnTime) {
  const auto on_time = [](const std::string& more) {
    return *play_text("duration_s = 60\nsites.count = 4\ninternet.networks = 100\n" + more).on_time;
  };
  const std::string remove = "[[event]]\nat_s = 0\ndo = 'remove'\ntarget = ";
  EXPECT_NEAR(on_time("[[merchants]]\ncount = 3\nrps = 100000"), 360.0 / 600, 0.01);
  EXPECT_NEAR(on_time("[[merchants]]\nstart_s = 30\ncount = 3\nrps = 100000"), 660.0 / 900, 0.01);
  EXPECT_NEAR(on_time("origins.declined_share = 0.1"), 0.9, 0.01);
  EXPECT_NEAR(on_time(remove + "'gateway:1'"), 1, 0.01);
  EXPECT_NEAR(on_time(remove + "['gateway:0', 'gateway:1']"), 240.0 / 300, 0.01);
}

TEST(Internet, IsHardWithoutSteeringAndCascadesUnderTheNaivePolicy) {
  std::vector<double> on_time;
  std::vector<double> dark;
  for (int seed = 1; seed <= 24; ++seed) {
    on_time.push_back(*play("mission", PolicyName::fixed, {fmt::format("seed={}", seed)}).report.on_time);
    dark.push_back(play("mission", PolicyName::naive, {fmt::format("seed={}", seed), "duration_s=80"})
                       .report.steering.max_dark_sites);
  }
  EXPECT_LE(median(on_time), 0.88);
  EXPECT_GE(median(dark), 25);
}

TEST(Planner, CarriesTheMissionCalmly) {
  const Report report = play("mission", PolicyName::planner).report;
  EXPECT_GE(*report.on_time, 0.96);
  EXPECT_LE(report.steering.max_reversals, 2);
  EXPECT_LE(report.steering.max_dark_sites, 3);
  EXPECT_EQ(report.steering.damped_networks + report.steering.networks_without_route, 0);
}

TEST(Planner, MissesUnderHalfAsManyAsThePlaybookFromAColdStart) {
  const double planner = *play("cold-start", PolicyName::planner, {"seed=2"}).report.on_time;
  const double playbook = *play("cold-start", PolicyName::playbook, {"seed=2"}).report.on_time;
  EXPECT_GT(playbook, *play("cold-start", PolicyName::fixed, {"seed=2"}).report.on_time);
  EXPECT_GE(planner, 0.92);
  EXPECT_LE(1 - planner, (1 - playbook) / 2);
}

TEST(Planner, RestsOnceShapedAndCostsLittleLatency) {
  const Outcome shaped = play("quiet", PolicyName::planner, {"seed=3"});
  const Outcome plain = play("quiet", PolicyName::fixed, {"seed=3"});
  EXPECT_EQ(shaped.report.steering.changes, 0);
  EXPECT_LE(shaped.round_trips.median_ms, plain.round_trips.median_ms + 10);
  EXPECT_LE(shaped.round_trips.p95_ms, plain.round_trips.p95_ms + 30);
}

TEST(Planner, BeatsStaticWithoutAMapOrCountersAndSoDoesTheOracle) {
  const double fixed = *play("mission", PolicyName::fixed, smaller()).report.on_time;
  EXPECT_GT(
      *play("mission", PolicyName::planner, smaller(), {.public_map = false, .neighbour_counters = false})
           .report.on_time,
      fixed);
  EXPECT_GT(*play("mission", PolicyName::oracle, smaller()).report.on_time, fixed);
}

TEST(Planner, GainsFromNeighboursThatFilterWhetherOrNotTheFloodIsPureTcp) {
  for (const char* vectors : {"attack.vectors={udp=0.5,syn=0.5}", "attack.vectors={syn=1}"}) {
    const auto misses = [&](const char* share) {
      return 1 - *play("mission", PolicyName::planner, smaller({vectors, share, "sites.link_share=0.4"}))
                      .report.on_time;
    };
    EXPECT_LT(misses("internet.flowspec_share=1"), 0.9 * misses("internet.flowspec_share=0")) << vectors;
  }
}

TEST(Planner, GainsFromFiltersUnderPureTcpOnSeveralSeeds) {
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
  GTEST_SKIP() << "eight runs take too long under a sanitizer, and the test above runs the same code";
#endif
  test::OpenBug bug("for an unknown reason, upstream filters can add misses under a flood of SYNs");
  const auto misses = [](const char* share) {
    double sum = 0;
    for (const char* seed : {"seed=1", "seed=2", "seed=3", "seed=4"}) {
      const auto overrides = smaller({seed, "attack.vectors={syn=1}", share, "sites.link_share=0.4"});
      sum += 1 - *play("mission", PolicyName::planner, overrides).report.on_time;
    }
    return sum;
  };
  bug.expect_at_most("misses with filters, over those without",
                     misses("internet.flowspec_share=1") / misses("internet.flowspec_share=0"), 0.9, 1.25);
}

TEST(Planner, BeatsStaticAgainstAnAttackerWhoAimsAndCutsNobodyOff) {
  const Report report = play("aimed", PolicyName::planner).report;
  EXPECT_GT(*report.on_time, *play("aimed", PolicyName::fixed).report.on_time + 0.1);
  EXPECT_EQ(report.steering.networks_without_route, 0);
}

TEST(Planner, ASuccessorTakesOverFromALeaderKilledInMidPlanAndNothingChangesWithoutAQuorum) {
  const std::string mission =
      "peacetime_s = 0\n[internet]\nnetworks = 1000\n[sites]\ncount = 12\n[[attack]]\nstart_s = 2\nnetworks "
      "= 160\n";
  const double sent_at_s = play_text(mission, PolicyName::planner).timeline.changes.at(0).at_s;
  const auto killing = [&](const char* target) {
    return play_text(
        fmt::format("{}[[event]]\nat_s = {}\ndo = 'kill'\ntarget = '{}'\n", mission, sent_at_s - 1, target),
        PolicyName::planner);
  };
  const Report succeeded = killing("controller:leader");
  EXPECT_GT(succeeded.timeline.changes.at(0).at_s, sent_at_s);
  EXPECT_GT(*succeeded.on_time, *play_text(mission).on_time);
  EXPECT_EQ(killing("controller:all").steering.changes, 0);
}

TEST(Planner, SpendsNoDampingBudgetOnSitesThatItOnlyCannotHear) {
  std::string toml =
      "peacetime_s = 0\nduration_s = 100\n[internet]\nnetworks = 1000\n[sites]\ncount = 12\n"
      "[[attack]]\nstart_s = 50\nnetworks = 160\n";
  for (const int at_s : {5, 20, 35}) {
    toml += fmt::format(
        "[[event]]\nat_s = {}\nfor_s = 10\ndo = 'partition'\ntarget = 'controller:all'\nfrom = ['site:all', "
        "'origin:all']\n",
        at_s);
  }
  EXPECT_GT(*play_text(toml, PolicyName::planner).on_time, *play_text(toml).on_time + 0.01);
}

TEST(Peacetime, ExportsAPlanThatTheProductReads) {
  const scenario::Scenario scenario =
      scenario::load_scenario(test::source_path("scenarios/mission.toml"), smaller());
  const internet::Topology topology = internet::generate_topology(scenario);
  const Peacetime peacetime = run_peacetime(scenario, topology);
  const steering::State state = read_exported_plan(nlohmann::json::parse(peacetime.exported_plan),
                                                   steering::Layout(configured_sites(topology)), {});
  EXPECT_NE(state.plan, steering::ExportActions(topology.links.size()));
  EXPECT_GT(state.clients.networks.size(), 300);
  for (size_t link = 0; link < state.plan.size(); ++link)
    EXPECT_EQ(to_announcement(state.plan[link]), peacetime.announcements[link]);
}

TEST(Peacetime, MakesRoomForClientsThatWeighEnoughToFillLinks) {
  const scenario::Scenario scenario =
      scenario::load_scenario(test::source_path("scenarios/quiet.toml"),
                              {"internet.networks=1000", "sites.count=12", "duration_s=10"});
  const internet::Topology topology = internet::generate_topology(scenario);
  const auto on_time = [&](PolicyName policy, double clean_weight) {
    return *run_model(scenario, topology, policy, {}, clean_weight).report.on_time;
  };
  EXPECT_GT(on_time(PolicyName::fixed, 1), 0.999);
  EXPECT_LT(on_time(PolicyName::fixed, 500), 0.97);
  EXPECT_GT(on_time(PolicyName::planner, 500), on_time(PolicyName::fixed, 500) + 0.02);
}

TEST(Events, ADeadSiteLosesItsClientsUntilRoutesSettleAndADrainedOneLosesNone) {
  for (const std::string action : {"kill", "power_off", "pause", "partition", "drain"}) {
    const Report report =
        play_text("duration_s = 50\n[[event]]\nat_s = 10\ntarget = 'site:busiest'\ndo = '" + action + "'");
    EXPECT_EQ(report.timeline.on_time[12] < 0.95, action != "drain") << action;
    EXPECT_NEAR(report.timeline.on_time[45], 1, 1e-9) << action;
    EXPECT_GT(report.steering.changes, 0) << action;
  }
}

TEST(Events, BearOnTheShareThatIsOnTime) {
  const auto during = [](const std::string& event) {
    const Report report = play_text("duration_s = 60\n[[event]]\nat_s = 5\nfor_s = 10\n" + event);
    EXPECT_NEAR(report.timeline.on_time[59], 1, 1e-9) << event;
    return report.timeline.on_time[10];
  };
  EXPECT_NEAR(during("do = 'demand'\nrps = 720000"), 0.5, 1e-6);
  EXPECT_NEAR(during("do = 'power_off'\ntarget = 'origin:0'"), 0.8, 1e-6);
  EXPECT_NEAR(during("do = 'slow'\ntarget = 'origin:all'\nservice_ms = [1000, 2000]"), 0.5, 1e-6);
  EXPECT_LT(during("do = 'degrade'\ntarget = 'site:all'\nloss = 0.3"), 0.9);
  EXPECT_NEAR(during("do = 'shift'\nshare = 0.15"), 1, 1e-6);
}

TEST(Keys, EachLimitBitesByItself) {
  const auto on_time = [](const char* key) {
    return *play("mission", PolicyName::fixed, {"duration_s=40", key}).report.on_time;
  };
  const double plain = on_time("seed=1");
  for (const char* key : {"sites.capacity_gbps=2000", "sites.capacity_mpps=900", "sites.link_share=0.4",
                          "sites.backhaul_shared=true", "sites.backhaul_loss=0.1"}) {
    EXPECT_LT(on_time(key), plain - 0.01) << key;
  }
}

TEST(Model, ALostMachineCostsItsSiteFilterCapacityAndNoRoute) {
  const std::string mesh =
      "duration_s = 60\nsites = { count = 1, machines = 2, capacity_mpps = 100 }\n"
      "attack = [{ gbps = 100, mpps = 80, start_s = 0, ramp_s = 0 }]\n";
  const Report lost = play_text(mesh + "event = [{ at_s = 10, do = 'kill', target = 'machine:0' }]");
  EXPECT_LT(lost.on_time.value(), play_text(mesh).on_time.value() - 0.05);
  EXPECT_EQ(lost.steering.changes, 0);
}

}  // namespace
}  // namespace seawall::model
