#include "steering/scheduler.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "steering/planner/planner.hpp"
#include "steering/planner/trial.hpp"
#include "tests/steering/small_mesh.hpp"

namespace seawall::steering {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

/// Three sites with no map. All clients and load arrive at s0, whatever is announced.
class SchedulerTest : public testing::Test {
 protected:
  SchedulerTest() {
    State state(*layout, now);
    state.shaping_tries_left = 0;
    take_over(std::move(state));
    run_for(60s);
  }

  void take_over(State state, std::uint64_t term = 0) {
    scheduler.emplace(layout, std::make_shared<Atlas>(), config::SteeringSettings{}, std::move(state), now,
                      term);
  }

  std::optional<Situation> tick() {
    now += 1s;
    for (SiteIndex site = 0; site < 3; ++site) {
      const double gbps = site == 0 ? gbps_at_s0 / 2 : 0;
      SiteReport report{{{gbps * 1e9, gbps * 1e5}, {gbps * 1e9, gbps * 1e5}}, {true, true}};
      for (SourceId source = 100; site == 0 && source < 120; ++source)
        report.arrivals.push_back({{source}, static_cast<LinkIndex>(source % 2), 1});
      if (adjust) adjust(site, report);
      if (site != silent_site) scheduler->on_report(site, report, now);
      if (cut_off) scheduler->presume_alive(site, now);
    }
    return scheduler->tick(now);
  }

  void run_for(Duration span) {
    for (const Instant until = now + span; now < until;) {
      if (const auto situation = tick()) scheduler->adopt(propose(*situation), now);
    }
  }

  void flood_for(Duration span) {
    gbps_at_s0 = 18;
    run_for(span);
    gbps_at_s0 = 1;
  }

  ExportActions orders() { return scheduler->state().orders(*layout); }
  bool is_plain() { return orders() == ExportActions(6); }

  std::shared_ptr<const Layout> layout = std::make_shared<Layout>(small_mesh(3));
  Instant now{1000s};
  std::optional<Scheduler> scheduler;
  double gbps_at_s0 = 1;
  int silent_site = -1;
  bool cut_off = false;
  std::function<void(SiteIndex, SiteReport&)> adjust;
};

TEST_F(SchedulerTest, PlansAgainAtOnceIfAFloodOutgrowsWhatItChoseToAbsorb) {
  gbps_at_s0 = 11;
  std::optional<Situation> situation;
  for (int ticks = 0; ticks < 10 && !situation; ++ticks) situation = tick();
  ASSERT_TRUE(situation);
  scheduler->adopt({.goal = Goal::relieve}, now);
  EXPECT_FALSE(tick());

  gbps_at_s0 = 18;
  run_for(3s);
  EXPECT_FALSE(is_plain());
}

TEST_F(SchedulerTest, ReliefDoesNotWaitForAShapingSearchWhoseResultIsThenDropped) {
  scheduler->reshape();
  const std::optional<Situation> shaping = tick();
  ASSERT_TRUE(shaping && shaping->goal == Goal::shape);
  EXPECT_FALSE(tick());
  flood_for(5s);
  const ExportActions relieved = orders();
  EXPECT_FALSE(is_plain());
  scheduler->adopt({Goal::shape,
                    {{5, relieved[5], ExportAction::prepend_3}},
                    scheduler->measured(),
                    scheduler->measured()},
                   now);
  EXPECT_EQ(orders(), relieved);
}

TEST_F(SchedulerTest, ShapesLinksThatClientsAloneFillAndRelievesThemIfThatFails) {
  adjust = [](SiteIndex, SiteReport& report) {
    for (LinkLoad& load : report.loads) load.clean_bits_per_s = load.bits_per_s;
  };
  gbps_at_s0 = 18;
  scheduler->reshape();
  std::vector<Goal> goals;
  for (int second = 0; second < 80; ++second) {
    const std::optional<Situation> situation = tick();
    if (!situation) continue;
    goals.push_back(situation->goal);
    const auto link = static_cast<LinkIndex>(goals.size() % 6);
    scheduler->adopt({situation->goal,
                      {{link, ExportAction::announce, ExportAction::prepend_1}},
                      scheduler->measured(),
                      scheduler->measured()},
                     now);
  }
  EXPECT_THAT(goals, ElementsAre(Goal::shape, Goal::shape, Goal::relieve));
}

TEST_F(SchedulerTest, AbsorbsASpikeAndShedsASustainedOverloadWithReasonsAndAnOutcome) {
  flood_for(1s);
  run_for(20s);
  EXPECT_TRUE(is_plain());

  flood_for(40s);
  EXPECT_FALSE(is_plain());
  const Decision& first = scheduler->state().decisions.front();
  EXPECT_THAT(first.changes.front().reason, HasSubstr("s0"));
  EXPECT_LT(first.forecast->missed_share, first.without_changes->missed_share);
  EXPECT_DOUBLE_EQ(first.outcome->utilisation.at("s0"), 1.8);
}

TEST_F(SchedulerTest, NeverDarkensASmallMeshNorPassesTheDampingLimitAndComesToRest) {
  gbps_at_s0 = 60;
  for (int second = 0; second < 1800; ++second) {
    run_for(1s);
    ASSERT_EQ(layout->sites_with_transit(orders()), 3);
    for (const FlapPenalty& penalty : scheduler->state().history.penalties) {
      ASSERT_LT(penalty.at(now).cisco, 2000);
      ASSERT_LT(penalty.at(now).junos, 3000);
    }
  }
  EXPECT_GT(now - scheduler->state().decisions.back().at, 15min);
}

TEST_F(SchedulerTest, RestoresTheBaselineAfterAHoldDownThatDoublesOnRelapse) {
  flood_for(5s);
  run_for(290s);
  EXPECT_FALSE(is_plain());
  run_for(20s);
  EXPECT_TRUE(is_plain());

  run_for(40min);
  flood_for(5s);
  run_for(590s);
  EXPECT_FALSE(is_plain());
  run_for(20s);
  EXPECT_TRUE(is_plain());
}

TEST_F(SchedulerTest, TheHoldDownDoublesAndFallsBackThoughTheLeaderChanges) {
  flood_for(5s);
  run_for(310s);
  ASSERT_TRUE(is_plain());
  for (const auto& [calm, hold_down] : {std::pair(40min, 10min), std::pair(70min, 5min)}) {
    take_over(load_state(save_state(scheduler->state(), *layout, now), *layout, now));
    run_for(calm);
    flood_for(5s);
    run_for(hold_down - 10s);
    EXPECT_FALSE(is_plain());
    run_for(20s);
    EXPECT_TRUE(is_plain());
  }
}

TEST_F(SchedulerTest, DoesNotRestoreTheBaselineIntoAFloodThatItHasMoved) {
  flood_for(5s);
  ASSERT_FALSE(is_plain());
  adjust = [](SiteIndex, SiteReport& report) { report.loads.assign(2, {3e9, 3e5}); };
  run_for(1min);
  take_over(load_state(save_state(scheduler->state(), *layout, now), *layout, now));
  run_for(40min);
  EXPECT_FALSE(is_plain());
  adjust = nullptr;
  run_for(310s);
  EXPECT_TRUE(is_plain());
}

TEST_F(SchedulerTest, RestoresTheBaselineOnceASiteIsBackWhoseLoadHadOverloadedAnother) {
  std::array<double, 3> gbps = {2, 3, 4};
  adjust = [&](SiteIndex site, SiteReport& report) {
    const double swing = (now.time_since_epoch() / 1s) % 2 == 0 ? 1.01 : 0.99;
    report.loads.assign(2, {gbps[site] * swing * 1e9, 1e5});
    report.usable.assign(2, gbps[site] > 0);
  };
  run_for(1min);
  gbps = {6, 3, 0};
  run_for(10s);
  ASSERT_FALSE(is_plain());
  gbps = {2, 3, 4};
  run_for(20min);
  EXPECT_TRUE(is_plain());
}

TEST_F(SchedulerTest, RestoresTheBaselineAlthoughCleanLoadHasGrownDuringTheFlood) {
  flood_for(5s);
  ASSERT_FALSE(is_plain());
  adjust = [](SiteIndex, SiteReport& report) {
    for (LinkLoad& load : report.loads) {
      load.bits_per_s += 1e9;
      load.clean_bits_per_s = 1e9;
    }
  };
  run_for(310s);
  EXPECT_TRUE(is_plain());
}

TEST_F(SchedulerTest, AGracefulWithdrawalCostsAnUpdateMore) {
  FlapPenalty plain;
  FlapPenalty graceful(true);
  for (FlapPenalty* penalty : {&plain, &graceful}) penalty->add({900, 900}, now);
  EXPECT_TRUE(plain.affords(ExportAction::announce, ExportAction::withdraw, now));
  EXPECT_FALSE(graceful.affords(ExportAction::announce, ExportAction::withdraw, now));
}

TEST_F(SchedulerTest, ADrainThatWasStoredWithoutAStampCanBeRecalledAndThenLifted) {
  scheduler->drain({1}, true, false, now);
  nlohmann::json saved = save_state(scheduler->state(), *layout, now);
  saved.erase("stamps");
  take_over(load_state(saved, *layout, now));
  const SiteOverrides told = {.drained = true, .stamps = scheduler->stamps(1)};

  take_over(State(*layout, now));
  EXPECT_TRUE(scheduler->recall(1, told, now));
  EXPECT_TRUE(scheduler->state().drained[1]);
  scheduler->drain({1}, false, false, now);
  EXPECT_FALSE(scheduler->recall(1, told, now));
  EXPECT_FALSE(scheduler->state().drained[1]);
}

TEST_F(SchedulerTest, AMachinesDrainIsStoredAndIsRecalledOnceTheStoreHasLostIt) {
  scheduler->drain_machine(1, "m0", true);
  scheduler->drain_machine(1, "m1", true);
  take_over(load_state(save_state(scheduler->state(), *layout, now), *layout, now));
  const SiteOverrides told{.stamps = scheduler->stamps(1),
                           .drained_machines = scheduler->state().drained_machines};

  take_over(State(*layout, now), 1);
  scheduler->drain_machine(1, "m1", false);
  scheduler->drain_machine(1, "m2", true);
  EXPECT_TRUE(scheduler->recall(1, told, now));
  EXPECT_THAT(scheduler->state().drained_machines, ElementsAre("m0", "m2"));
  EXPECT_FALSE(scheduler->recall(1, told, now));
}

TEST_F(SchedulerTest, ASitesLaterCommandsReplaceThoseItHadHeardAndNoOthers) {
  scheduler->drain({1}, true, false, now);
  const nlohmann::json saved = save_state(scheduler->state(), *layout, now);
  EXPECT_FALSE(scheduler->recall(1, {.drained = true, .stamps = scheduler->stamps(1)}, now));
  for (const bool drained : {false, true, false}) scheduler->drain({1}, drained, false, now);
  const SiteOverrides undrained = {.stamps = scheduler->stamps(1)};

  take_over(load_state(saved, *layout, now), 1);
  EXPECT_TRUE(scheduler->recall(1, undrained, now));
  EXPECT_FALSE(scheduler->state().drained[1]);

  take_over(load_state(saved, *layout, now), 1);
  scheduler->drain({1}, true, false, now);
  EXPECT_FALSE(scheduler->recall(1, undrained, now));
  EXPECT_TRUE(scheduler->state().drained[1]) << "a drain that was repeated is new";
}

TEST_F(SchedulerTest, ANewStoresCommandOutranksALostOneForTheSameDrainOrPinOnly) {
  const std::vector<LinkIndex> links = layout->sites[1].links;
  scheduler->drain({1}, true, false, now);
  scheduler->pin(links, ExportAction::withdraw, false, now);
  SiteOverrides told = {.drained = true, .stamps = scheduler->stamps(1)};
  for (const LinkIndex link : links) told.pins[layout->links[link].name] = ExportAction::withdraw;

  take_over(State(*layout, now), 1);
  for (int i = 0; i < 5; ++i) scheduler->pin({links[0]}, std::nullopt, false, now);
  EXPECT_TRUE(scheduler->recall(1, told, now));
  EXPECT_TRUE(scheduler->state().drained[1]);
  EXPECT_EQ(scheduler->state().pins[links[0]], std::nullopt);
  EXPECT_EQ(scheduler->state().pins[links[1]], ExportAction::withdraw);

  take_over(State(*layout, now), 1);
  scheduler->drain({1}, false, false, now);
  EXPECT_TRUE(scheduler->recall(1, told, now));
  EXPECT_FALSE(scheduler->state().drained[1]);
}

TEST_F(SchedulerTest, AnImportedPinYieldsToALaterOneThatOnlyItsSiteKnows) {
  const LinkIndex link = layout->sites[1].links[0];
  const auto pin = [&](ExportAction action) {
    scheduler->pin({link}, action, false, now);
    return SiteOverrides{.pins = {{layout->links[link].name, action}}, .stamps = scheduler->stamps(1)};
  };
  const SiteOverrides earlier = pin(ExportAction::withdraw);
  pin(ExportAction::announce);
  const nlohmann::json exported = export_plan(scheduler->state(), *layout, now);
  const SiteOverrides later = pin(ExportAction::withdraw);

  take_over(State(*layout, now), 1);
  scheduler->import(read_exported_plan(exported, *layout, now), now);
  EXPECT_FALSE(scheduler->recall(1, earlier, now));
  EXPECT_EQ(scheduler->state().pins[link], ExportAction::announce);
  EXPECT_TRUE(scheduler->recall(1, later, now));
  EXPECT_EQ(scheduler->state().pins[link], ExportAction::withdraw);
}

TEST_F(SchedulerTest, APinFromAnExportWithoutStampsYieldsToTheSitesButOneWrittenByHandDoesNot) {
  const auto unstamped = [](nlohmann::json document) {
    document.erase("stamps");
    return document;
  };
  scheduler->pin({2}, ExportAction::prepend_1, false, now);
  const nlohmann::json exported = unstamped(export_plan(scheduler->state(), *layout, now));
  scheduler->pin({2}, ExportAction::withdraw, false, now);
  take_over(load_state(unstamped(save_state(scheduler->state(), *layout, now)), *layout, now), 1);
  const SiteOverrides later{.pins = {{layout->links[2].name, ExportAction::withdraw}},
                            .stamps = scheduler->stamps(1)};

  const auto pin_after = [&](const nlohmann::json& plan) {
    take_over(State(*layout, now), 2);
    scheduler->import(read_exported_plan(plan, *layout, now), now);
    EXPECT_EQ(scheduler->state().pins[2], ExportAction::prepend_1);
    scheduler->recall(1, later, now);
    return scheduler->state().pins[2];
  };
  EXPECT_EQ(pin_after(exported), ExportAction::withdraw);
  EXPECT_EQ(pin_after({{"format", 1}, {"plan", exported["plan"]}, {"pins", exported["pins"]}}),
            ExportAction::prepend_1);
}

TEST_F(SchedulerTest, LeavesNoBlackHoleThoughThePlannerMayNotAct) {
  const nlohmann::json plan{{"format", 1}, {"plan", {{"s1/a", "withdraw"}, {"s1/b", "withdraw"}}}};
  for (const Mode mode : {Mode::advise, Mode::frozen}) {
    take_over(State(*layout, now));
    silent_site = -1;
    scheduler->set_mode(mode);
    scheduler->import(read_exported_plan(plan, *layout, now), now);
    scheduler->drain({0}, true, true, now);
    scheduler->pin({3}, ExportAction::withdraw, true, now);
    run_for(20s);
    EXPECT_FALSE(layout->has_transit(1, orders()));
    silent_site = 2;
    run_for(5s);
    EXPECT_THAT(orders(),
                ElementsAre(ExportAction::withdraw, ExportAction::withdraw, ExportAction::announce,
                            ExportAction::withdraw, ExportAction::announce, ExportAction::announce));
  }
}

TEST_F(SchedulerTest, RefusesADrainWhileNoTransitIsSure) {
  adjust = [](SiteIndex, SiteReport& report) { report.usable.assign(2, false); };
  run_for(1s);
  EXPECT_THROW(scheduler->drain({0}, true, false, now), InputError);
  scheduler->drain({0}, true, true, now);
  scheduler->drain({0}, false, false, now);
  EXPECT_TRUE(is_plain());
}

TEST_F(SchedulerTest, PlansForASecondFloodThatNoCountersMeasure) {
  bool is_second_flood = false;
  adjust = [&](SiteIndex site, SiteReport& report) {
    if (site == 2 || (site == 0 && is_second_flood)) report.loads.assign(2, {4.9e9, 1e5, true});
  };
  for (int second = 0; second < 600; ++second) {
    if (tick()) scheduler->adopt({}, now);
  }
  is_second_flood = true;
  run_for(20s);
  EXPECT_FALSE(is_plain());
}

TEST_F(SchedulerTest, AFullLinkHasMissesAlthoughNoClientIsKnown) {
  adjust = [](SiteIndex, SiteReport& report) { report.arrivals.clear(); };
  take_over(State(*layout, now));
  scheduler->set_mode(Mode::frozen);
  gbps_at_s0 = 50;
  run_for(2s);
  EXPECT_NEAR(scheduler->measured().missed_share, 1.0 / 3, 0.02);
}

TEST_F(SchedulerTest, ANewSiteBeginsWithoutAPenalty) {
  const Layout smaller(small_mesh(2));
  State state(smaller, now);
  state.history.record(ExportActions(4), now);
  silent_site = 2;
  take_over(load_state(save_state(state, smaller, now), *layout, now));
  run_for(6s);
  silent_site = -1;
  run_for(2s);
  EXPECT_EQ(scheduler->state().history.penalties[4].at(now).junos, 0);
}

TEST_F(SchedulerTest, ClientsOnALinkThatHasJustComeUpAreNotDatedToBeforeThat) {
  State state(*layout, now);
  state.history.record(ExportActions(6), now);
  state.clients.record({{{100}, 0, 1}}, state.history, now + 1s, 30s, false);
  EXPECT_EQ(state.clients.networks.at(100).sightings.back().last, 1);
}

TEST_F(SchedulerTest, ALeaderWithAnOlderConfigKeepsThePinsAndDrainsOfWhatItLacks) {
  scheduler->pin({5}, ExportAction::prepend_1, false, now);
  scheduler->drain({2}, true, false, now);
  const Layout older(small_mesh(2));
  const State stale = load_state(save_state(scheduler->state(), *layout, now), older, now);
  const State state = load_state(save_state(stale, older, now), *layout, now);
  EXPECT_THAT(state.drained, ElementsAre(false, false, true));
  EXPECT_EQ(state.pins[5], ExportAction::prepend_1);
}

TEST_F(SchedulerTest, AnExportStillLoadsOnceASiteThatItNamesIsRetired) {
  scheduler->pin({5}, ExportAction::prepend_1, false, now);
  scheduler->drain({1, 2}, true, false, now);
  EXPECT_THAT(
      read_exported_plan(export_plan(scheduler->state(), *layout, now), Layout(small_mesh(2)), now).drained,
      ElementsAre(false, true));
}

TEST_F(SchedulerTest, AdviceChangesNothingAndAFrozenSchedulerDoesNotEvenAdvise) {
  scheduler->set_mode(Mode::frozen);
  flood_for(20s);
  EXPECT_TRUE(scheduler->state().decisions.empty());
  scheduler->set_mode(Mode::advise);
  flood_for(100s);
  EXPECT_TRUE(is_plain());
  ASSERT_EQ(scheduler->state().decisions.size(), 1);
  EXPECT_TRUE(scheduler->state().decisions[0].advice);
}

TEST_F(SchedulerTest, ThePlannerLeavesPinsAlone) {
  scheduler->pin({0, 1}, ExportAction::announce, false, now);
  flood_for(30s);
  EXPECT_THAT(ExportActions({scheduler->state().plan[0], scheduler->state().plan[1]}),
              Each(ExportAction::announce));
}

TEST_F(SchedulerTest, DropsAProposalThatAnOperatorOvertook) {
  gbps_at_s0 = 18;
  std::optional<Situation> situation;
  while (!situation) situation = tick();
  const Proposal proposal = propose(*situation);
  ASSERT_FALSE(proposal.changes.empty());
  scheduler->set_mode(Mode::frozen);
  scheduler->adopt(proposal, now);
  EXPECT_TRUE(is_plain());
}

TEST_F(SchedulerTest, RefusesToWithdrawTheLastLiveSiteUnlessForced) {
  silent_site = 2;
  run_for(5s);
  EXPECT_THROW(scheduler->drain({0, 1}, true, false, now), InputError);
  EXPECT_TRUE(is_plain());
  scheduler->drain({0, 1}, true, true, now);
  EXPECT_EQ(layout->sites_with_transit(orders()), 1);
}

TEST_F(SchedulerTest, AnnouncesWhatThePlanHeldBackWhenOtherSitesFail) {
  scheduler->import(
      read_exported_plan({{"format", 1}, {"plan", {{"s1/a", "withdraw"}, {"s1/b", "withdraw"}}}}, *layout,
                         now),
      now);
  run_for(60s);
  EXPECT_FALSE(layout->has_transit(1, orders()));
  silent_site = 2;
  run_for(6s);
  EXPECT_TRUE(layout->has_transit(1, orders()));
}

class OnlyS1CarriesIpv6 : public SchedulerTest {
 protected:
  OnlyS1CarriesIpv6() {
    adjust = [this](SiteIndex site, SiteReport& report) {
      if (site != 1 && !(site == 2 && so_does_s2))
        report.lacking = {{0, announce::kIpv6}, {1, announce::kIpv6}};
    };
    run_for(2s);
  }

  bool so_does_s2 = false;
};

TEST_F(OnlyS1CarriesIpv6, SoItCannotBeDrainedUnlessForced) {
  EXPECT_THAT([&] { scheduler->drain({1}, true, false, now); },
              testing::ThrowsMessage<InputError>(HasSubstr("IPv6")));
  scheduler->drain({2}, true, false, now);
  scheduler->drain({1}, true, true, now);
  EXPECT_THROW(scheduler->drain({0}, true, false, now), InputError);
}

TEST_F(OnlyS1CarriesIpv6, SoItIsAnnouncedAgainWhenS2LosesThatFamily) {
  const nlohmann::json plan{{"format", 1}, {"plan", {{"s1/a", "withdraw"}, {"s1/b", "withdraw"}}}};
  for (const Mode mode : {Mode::automatic, Mode::frozen}) {
    State state(*layout, now);
    state.shaping_tries_left = 0;
    take_over(std::move(state));
    scheduler->set_mode(Mode::frozen);
    so_does_s2 = true;
    run_for(60s);
    scheduler->import(read_exported_plan(plan, *layout, now), now);
    run_for(20s);
    ASSERT_FALSE(layout->has_transit(1, orders()));
    scheduler->set_mode(mode);
    so_does_s2 = false;
    run_for(6s);
    EXPECT_TRUE(layout->has_transit(1, orders()));
  }
}

TEST_F(SchedulerTest, ASiteThatIsOnlyOutOfTouchStillAnnouncesAndItsFloodIsNotOver) {
  gbps_at_s0 = 18;
  run_for(5s);
  silent_site = 0;
  cut_off = true;
  run_for(10s);
  const ExportActions before = orders();
  const double penalty = scheduler->state().history.penalties[0].at(now).junos;
  run_for(10min);
  const Situation situation = scheduler->situation(Goal::relieve, now);
  EXPECT_EQ(situation.start, orders());
  EXPECT_THAT(situation.fixed, ElementsAre(true, true, false, false, false, false));
  EXPECT_LE(scheduler->state().history.penalties[0].at(now).junos, penalty);
  EXPECT_EQ(std::pair(orders()[0], orders()[1]), std::pair(before[0], before[1]));
  EXPECT_FALSE(is_plain());
  EXPECT_THROW(scheduler->drain({1, 2}, true, false, now), InputError);
}

TEST_F(SchedulerTest, BeingCutOffDoesNotReviveASiteThatWasDown) {
  silent_site = 2;
  run_for(5s);
  cut_off = true;
  run_for(5s);
  EXPECT_FALSE(scheduler->is_usable(4, now));
}

TEST_F(SchedulerTest, ASuccessorInheritsThePlanAndWhatIsInFlight) {
  scheduler->pin({5}, ExportAction::prepend_2, false, now);
  flood_for(5s);
  const nlohmann::json saved = save_state(scheduler->state(), *layout, now);
  const ExportActions before = orders();
  const Duration in_flight_for = now - scheduler->state().history.newest().began;
  now += 5h;  // Another controller's clock.
  take_over(load_state(nlohmann::json::parse(saved.dump()), *layout, now));
  EXPECT_EQ(save_state(scheduler->state(), *layout, now), saved);
  run_for(5s);
  EXPECT_EQ(orders(), before);
  EXPECT_EQ(now - scheduler->state().history.newest().began, in_flight_for + 5s);
}

TEST_F(SchedulerTest, AStateThatIsTooLargeToStoreKeepsItsOrdersAndPenalties) {
  flood_for(5s);
  const nlohmann::json saved = save_state(scheduler->state(), *layout, now);
  std::string text = saved.dump();
  for (const bool knows_clients : {true, false}) {
    const size_t max_bytes = text.size() - 1;
    text = dump_within(saved, max_bytes);
    EXPECT_LE(text.size(), max_bytes);
    const State state = load_state(nlohmann::json::parse(text), *layout, now);
    EXPECT_EQ(state.orders(*layout), orders());
    EXPECT_NEAR(state.history.penalties[0].at(now).junos,
                scheduler->state().history.penalties[0].at(now).junos, 1);
    EXPECT_EQ(state.clients.total_activity() > 0, knows_clients);
  }
}

TEST_F(SchedulerTest, OpensAStateThatTheFirstReleaseStored) {
  take_over(load_state(nlohmann::json::parse(R"({
      "format": 1, "generation": 9, "plan": {"s0/a": "prepend-2"}, "posture": {"s0/a": "prepend-1"},
      "shaping_tries_left": 8, "reluctance": 1.5, "overload_age_s": 20, "hold_down_s": 600,
      "pins": {"s1/b": "withdraw"}, "drained": [], "decisions": [],
      "learnt": {"links": ["s0/a", "s0/b", "s1/a", "s1/b", "s2/a", "s2/b"], "penalties": {"s0/a": 950},
                 "epochs": [{"age_s": 200, "levers": {"s0/a": "prepend-1"}},
                            {"age_s": 30, "levers": {"s0/a": "prepend-2", "s1/b": "withdraw"}}],
                 "networks": [[100, 12.5, [0, 1, 2]]]}})"),
                       *layout, now));
  const State& state = scheduler->state();
  EXPECT_EQ(std::pair(orders()[0], orders()[3]), std::pair(ExportAction::prepend_2, ExportAction::withdraw));
  EXPECT_EQ(state.baseline[0], ExportAction::prepend_1);
  EXPECT_EQ(state.change_penalty, 1.5);
  EXPECT_EQ(state.shaping_tries_left, kShapingTries);
  EXPECT_EQ(state.clients.total_activity(), 12.5);
  EXPECT_EQ(state.history.sent.size(), 2);
}

TEST_F(SchedulerTest, StoredStateSurvivesTheRetirementOfASite) {
  scheduler->pin({2}, ExportAction::prepend_1, false, now);
  scheduler->drain({0}, true, false, now);
  std::vector<config::Site> fewer = small_mesh(3);
  fewer.erase(fewer.begin());
  const Layout smaller(fewer);
  EXPECT_THAT(load_state(save_state(scheduler->state(), *layout, now), smaller, now).orders(smaller),
              ElementsAre(ExportAction::prepend_1, ExportAction::announce, ExportAction::announce,
                          ExportAction::announce));
}

TEST_F(SchedulerTest, AnExportedPlanBringsBackTheModePinsAndDrains) {
  scheduler->pin({2}, ExportAction::prepend_1, false, now);
  scheduler->drain({0}, true, false, now);
  scheduler->set_mode(Mode::advise);
  const ExportActions before = orders();
  const nlohmann::json exported = export_plan(scheduler->state(), *layout, now);

  take_over(State(*layout, now));
  run_for(2s);
  scheduler->import(read_exported_plan(exported, *layout, now), now);
  EXPECT_EQ(orders(), before);
  EXPECT_THAT(scheduler->state().drained, ElementsAre(true, false, false));
  EXPECT_EQ(scheduler->mode(), Mode::advise);
}

TEST_F(SchedulerTest, AnOlderPlanLiftsNothingThatWasSetSince) {
  scheduler->set_mode(Mode::automatic);
  scheduler->pin({2}, ExportAction::prepend_1, false, now);
  const nlohmann::json exported = export_plan(scheduler->state(), *layout, now);
  scheduler->pin({2, 3}, ExportAction::prepend_2, false, now);
  scheduler->drain({0}, true, false, now);
  scheduler->set_mode(Mode::frozen);
  const ExportActions before = orders();

  scheduler->import(read_exported_plan(exported, *layout, now), now);
  EXPECT_EQ(orders(), before);
  EXPECT_EQ(scheduler->mode(), Mode::frozen);
}

TEST_F(SchedulerTest, RefusesAPlanWhoseDrainsWouldLeaveNoRoute) {
  scheduler->drain({0}, true, false, now);
  const nlohmann::json plan{{"format", 1}, {"plan", nlohmann::json::object()}, {"drained", {"s1", "s2"}}};
  EXPECT_THROW(scheduler->import(read_exported_plan(plan, *layout, now), now), InputError);
  EXPECT_THAT(scheduler->state().drained, ElementsAre(true, false, false));
}

TEST_F(SchedulerTest, AnOlderPlanBringsBackNoDrainOrPinThatWasLiftedSince) {
  scheduler->drain({0}, true, false, now);
  scheduler->pin({2}, ExportAction::withdraw, false, now);
  const nlohmann::json exported = export_plan(scheduler->state(), *layout, now);
  scheduler->drain({0}, false, false, now);
  scheduler->pin({2}, std::nullopt, false, now);
  const std::array<SiteOverrides, 2> later{
      {{.stamps = scheduler->stamps(0)}, {.stamps = scheduler->stamps(1)}}};

  for (const bool sites_report_first : {true, false}) {
    take_over(State(*layout, now), 1);
    for (SiteIndex site = 0; sites_report_first && site < 2; ++site)
      scheduler->recall(site, later[site], now);
    scheduler->import(read_exported_plan(exported, *layout, now), now);
    EXPECT_EQ(is_plain(), sites_report_first);
    for (SiteIndex site = 0; site < 2; ++site) scheduler->recall(site, later[site], now);
    EXPECT_TRUE(is_plain());
  }
}

TEST_F(SchedulerTest, RefusesAPlanThatDrainsTheLastSiteBeforeAnyHasReported) {
  scheduler->drain({0, 1}, true, true, now);
  take_over(scheduler->state(), 1);
  const nlohmann::json plan{{"format", 1}, {"plan", nlohmann::json::object()}, {"drained", {"s2"}}};
  EXPECT_THROW(scheduler->import(read_exported_plan(plan, *layout, now), now), InputError);
  EXPECT_THAT(scheduler->state().drained, ElementsAre(true, true, false));
}

TEST_F(SchedulerTest, RefusesPlansThatAreNotForThisMesh) {
  for (const char* text :
       {R"([])", R"({"format": 2, "plan": {}})", R"({"format": 1, "plan": {"s9/a": "withdraw"}})",
        R"({"format": 1, "plan": {"s0/a": "louder"}})", R"({"format": 1, "plan": 3})",
        R"({"format": 1, "plan": {}, "pins": {"s9/a": "withdraw"}})",
        R"({"format": 1, "plan": {}, "drained": ["s9"]})", R"({"format": 1, "plan": {}, "drained": "s0"})",
        R"({"format": 1, "plan": {}, "mode": "asleep"})", R"({"format": 1, "plan": {}, "drain": ["s0"]})",
        R"({"format": 1, "plan": {}, "Mode": "frozen"})",
        R"({"format": 1, "plan": {}, "learnt": {"epochs": [], "networks": []}})"}) {
    EXPECT_THROW(read_exported_plan(nlohmann::json::parse(text), *layout, now), InputError) << text;
  }
}

TEST_F(SchedulerTest, ForeseesWhereADrainedSitesLoadWillGo) {
  gbps_at_s0 = 8;
  run_for(10s);
  const Prospect prospect = look_ahead(scheduler->situation(Goal::relieve, now),
                                       {{0, ExportAction::withdraw}, {1, ExportAction::withdraw}}, false);
  EXPECT_NEAR(prospect.before.utilisation[0], 0.8, 0.01);
  EXPECT_NEAR(prospect.after.utilisation[0], 0, 0.01);
  EXPECT_NEAR(prospect.after.utilisation[1] + prospect.after.utilisation[2], 0.8, 0.01);
}

TEST_F(SchedulerTest, NeverWithdrawsTheLastSiteHoweverFullItIs) {
  scheduler->drain({1}, true, true, now);
  silent_site = 2;
  for (const double gbps : {15, 40, 400}) {
    gbps_at_s0 = gbps;
    for (int second = 0; second < 45; ++second) {
      run_for(1s);
      ASSERT_TRUE(layout->has_transit(0, orders())) << gbps << " Gbps, second " << second;
    }
  }
}

TEST_F(SchedulerTest, DropsAPlanThatReliesOnSitesThatHaveSinceFailed) {
  scheduler->drain({1}, true, true, now);
  gbps_at_s0 = 18;
  for (int ticks = 0; ticks < 10 && !tick(); ++ticks) continue;
  silent_site = 2;
  for (int ticks = 0; ticks < 5; ++ticks) tick();
  scheduler->adopt({.changes = {{0, ExportAction::announce, ExportAction::withdraw},
                                {1, ExportAction::announce, ExportAction::withdraw}},
                    .without_changes = scheduler->measured(),
                    .with_changes = scheduler->measured()},
                   now);
  EXPECT_TRUE(layout->has_transit(0, orders()));
}

TEST_F(SchedulerTest, ForecastsAndMeasuresANetworkWithoutARouteAsLate) {
  std::vector<LinkAction> all(6);
  for (LinkIndex link = 0; link < 6; ++link) all[link] = {link, ExportAction::withdraw};
  const Prospect prospect = look_ahead(scheduler->situation(Goal::relieve, now), all, false);
  EXPECT_NEAR(prospect.before.missed_share, 0, 1e-3);
  EXPECT_NEAR(prospect.after.missed_share, 1, 1e-3);

  scheduler->drain({0, 1, 2}, true, true, now);
  run_for(1s);
  EXPECT_NEAR(scheduler->measured().missed_share, 1, 1e-3);
}

// Junos charges 1,000 for a withdrawal and as much for the return, and suppresses above 3,000.
TEST_F(SchedulerTest, LeavesALinkEnoughOfJunosBudgetToComeBack) {
  for (const std::optional<ExportAction> action :
       {std::optional(ExportAction::withdraw), std::optional<ExportAction>()}) {
    scheduler->pin({0, 1}, action, true, now);
    run_for(60s);
  }
  take_over(load_state(save_state(scheduler->state(), *layout, now), *layout, now));
  run_for(5s);
  const Situation situation = scheduler->situation(Goal::relieve, now);
  const Worlds worlds{RouteGraph(6)};
  const Trial trial({&worlds, 1}, situation);
  EXPECT_FALSE(trial.allows(0, ExportAction::withdraw));
  EXPECT_TRUE(trial.allows(0, ExportAction::prepend_1));
  EXPECT_TRUE(trial.allows(2, ExportAction::withdraw));
}

/// One transit sends everything to either site, so a prepend could only pass a flood to the other.
TEST(Shaping, LeavesTwoEqualSitesOfOneZoneAlone) {
  std::vector<config::Site> sites = small_mesh(2);
  sites[1].location = {50, 10};
  for (config::Site& site : sites) site.neighbours.resize(1);
  const auto layout = std::make_shared<Layout>(sites);
  for (const LinkIndex used : {0, 1}) {
    Instant now{1000s};
    Scheduler scheduler(layout, std::make_shared<Atlas>(), {}, State(*layout, now), now);
    for (int second = 0; second < 60; ++second) {
      now += 1s;
      for (SiteIndex site = 0; site < 2; ++site) {
        SiteReport report{{{1e6, 1e3}}, {true}};
        if (site == used) report.arrivals.push_back({{100}, used, 100});
        scheduler.on_report(site, report, now);
      }
      if (const auto situation = scheduler.tick(now)) scheduler.adopt(propose(*situation), now);
    }
    EXPECT_EQ(scheduler.state().shaping_tries_left, 0);
    EXPECT_EQ(scheduler.state().plan, ExportActions(2)) << "with clients at s" << used;
  }
}

}  // namespace
}  // namespace seawall::steering
