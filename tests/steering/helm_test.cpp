#include "steering/helm.hpp"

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
class HelmTest : public testing::Test {
 protected:
  HelmTest() {
    State state(*layout, now);
    state.shaping_tries_left = 0;
    take_over(std::move(state));
    run_for(60s);
  }

  void take_over(State state, std::uint64_t term = 0) {
    helm.emplace(layout, std::make_shared<Atlas>(), config::SteeringSettings{}, std::move(state), now, term);
  }

  std::optional<Situation> tick() {
    now += 1s;
    for (SiteIndex site = 0; site < 3; ++site) {
      const double gbps = site == 0 ? gbps_at_s0 / 2 : 0;
      SiteReport report{{{gbps * 1e9, gbps * 1e5}, {gbps * 1e9, gbps * 1e5}}, {true, true}};
      for (SourceId source = 100; site == 0 && source < 120; ++source)
        report.arrivals.push_back({source, static_cast<LinkIndex>(source % 2), 1});
      if (adjust) adjust(site, report);
      if (site != silent_site) helm->on_report(site, report, now);
      if (cut_off) helm->presume_alive(site, now);
    }
    return helm->tick(now);
  }

  void run_for(Duration span) {
    for (const Instant until = now + span; now < until;) {
      if (const auto situation = tick()) helm->adopt(propose(*situation), now);
    }
  }

  void flood_for(Duration span) {
    gbps_at_s0 = 18;
    run_for(span);
    gbps_at_s0 = 1;
  }

  Levers orders() { return helm->state().orders(*layout); }
  bool is_plain() { return orders() == Levers(6); }

  std::shared_ptr<const Layout> layout = std::make_shared<Layout>(small_mesh(3));
  Instant now{1000s};
  std::optional<Helm> helm;
  double gbps_at_s0 = 1;
  int silent_site = -1;
  bool cut_off = false;
  std::function<void(SiteIndex, SiteReport&)> adjust;
};

TEST_F(HelmTest, PlansAgainAtOnceIfAFloodOutgrowsWhatItChoseToAbsorb) {
  gbps_at_s0 = 11;
  std::optional<Situation> situation;
  for (int ticks = 0; ticks < 10 && !situation; ++ticks) situation = tick();
  ASSERT_TRUE(situation);
  helm->adopt({.goal = Goal::relieve}, now);
  EXPECT_FALSE(tick());

  gbps_at_s0 = 18;
  run_for(3s);
  EXPECT_FALSE(is_plain());
}

TEST_F(HelmTest, AbsorbsASpikeAndShedsASustainedOverloadWithReasonsAndAnOutcome) {
  flood_for(1s);
  run_for(20s);
  EXPECT_TRUE(is_plain());

  flood_for(40s);
  EXPECT_FALSE(is_plain());
  const Decision& first = helm->state().decisions.front();
  EXPECT_THAT(first.changes.front().reason, HasSubstr("s0"));
  EXPECT_LT(first.forecast->missed_share, first.without_changes->missed_share);
  EXPECT_DOUBLE_EQ(first.outcome->utilisation.at("s0"), 1.8);
}

TEST_F(HelmTest, NeverDarkensASmallMeshNorPassesTheDampingLimitAndComesToRest) {
  gbps_at_s0 = 60;
  for (int second = 0; second < 1800; ++second) {
    run_for(1s);
    ASSERT_EQ(layout->sites_with_transit(orders()), 3);
    for (const FlapPenalty& penalty : helm->state().history.penalties) {
      ASSERT_LT(penalty.at(now).cisco, 2000);
      ASSERT_LT(penalty.at(now).junos, 3000);
    }
  }
  EXPECT_GT(now - helm->state().decisions.back().at, 15min);
}

TEST_F(HelmTest, RestoresThePostureAfterAHoldDownThatDoublesOnRelapse) {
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

TEST_F(HelmTest, TheHoldDownDoublesAndFallsBackThoughTheLeaderChanges) {
  flood_for(5s);
  run_for(310s);
  ASSERT_TRUE(is_plain());
  for (const auto& [calm, hold_down] : {std::pair(40min, 10min), std::pair(70min, 5min)}) {
    take_over(load_state(save_state(helm->state(), *layout, now), *layout, now));
    run_for(calm);
    flood_for(5s);
    run_for(hold_down - 10s);
    EXPECT_FALSE(is_plain());
    run_for(20s);
    EXPECT_TRUE(is_plain());
  }
}

TEST_F(HelmTest, DoesNotRestoreThePostureIntoAFloodThatItHasMoved) {
  flood_for(5s);
  ASSERT_FALSE(is_plain());
  adjust = [](SiteIndex, SiteReport& report) { report.loads.assign(2, {3e9, 3e5}); };
  run_for(1min);
  take_over(load_state(save_state(helm->state(), *layout, now), *layout, now));
  run_for(40min);
  EXPECT_FALSE(is_plain());
  adjust = nullptr;
  run_for(310s);
  EXPECT_TRUE(is_plain());
}

TEST_F(HelmTest, RestoresThePostureOnceASiteIsBackWhoseLoadHadOverloadedAnother) {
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

TEST_F(HelmTest, RestoresThePostureAlthoughCleanLoadHasGrownDuringTheFlood) {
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

TEST_F(HelmTest, AGracefulWithdrawalCostsAnUpdateMore) {
  FlapPenalty plain;
  FlapPenalty graceful(true);
  for (FlapPenalty* penalty : {&plain, &graceful}) penalty->add({900, 900}, now);
  EXPECT_TRUE(plain.affords(Lever::announce, Lever::withdraw, now));
  EXPECT_FALSE(graceful.affords(Lever::announce, Lever::withdraw, now));
}

TEST_F(HelmTest, ADrainThatWasStoredWithoutAStampCanBeRecalledAndThenLifted) {
  helm->drain({1}, true, false, now);
  nlohmann::json saved = save_state(helm->state(), *layout, now);
  saved.erase("stamps");
  take_over(load_state(saved, *layout, now));
  const SiteOverrides told = {.drained = true, .stamps = helm->stamps(1)};

  take_over(State(*layout, now));
  EXPECT_TRUE(helm->recall(1, told, now));
  EXPECT_TRUE(helm->state().drained[1]);
  helm->drain({1}, false, false, now);
  EXPECT_FALSE(helm->recall(1, told, now));
  EXPECT_FALSE(helm->state().drained[1]);
}

TEST_F(HelmTest, ASitesLaterCommandsReplaceThoseItHadHeardAndNoOthers) {
  helm->drain({1}, true, false, now);
  const nlohmann::json saved = save_state(helm->state(), *layout, now);
  EXPECT_FALSE(helm->recall(1, {.drained = true, .stamps = helm->stamps(1)}, now));
  for (const bool drained : {false, true, false}) helm->drain({1}, drained, false, now);
  const SiteOverrides undrained = {.stamps = helm->stamps(1)};

  take_over(load_state(saved, *layout, now), 1);
  EXPECT_TRUE(helm->recall(1, undrained, now));
  EXPECT_FALSE(helm->state().drained[1]);

  take_over(load_state(saved, *layout, now), 1);
  helm->drain({1}, true, false, now);
  EXPECT_FALSE(helm->recall(1, undrained, now));
  EXPECT_TRUE(helm->state().drained[1]) << "a drain that was repeated is new";
}

TEST_F(HelmTest, ANewStoresCommandOutranksALostOneForTheSameDrainOrPinOnly) {
  const std::vector<LinkIndex> links = layout->sites[1].links;
  helm->drain({1}, true, false, now);
  helm->pin(links, Lever::withdraw, false, now);
  SiteOverrides told = {.drained = true, .stamps = helm->stamps(1)};
  for (const LinkIndex link : links) told.pins[layout->links[link].name] = Lever::withdraw;

  take_over(State(*layout, now), 1);
  for (int i = 0; i < 5; ++i) helm->pin({links[0]}, std::nullopt, false, now);
  EXPECT_TRUE(helm->recall(1, told, now));
  EXPECT_TRUE(helm->state().drained[1]);
  EXPECT_EQ(helm->state().pins[links[0]], std::nullopt);
  EXPECT_EQ(helm->state().pins[links[1]], Lever::withdraw);

  take_over(State(*layout, now), 1);
  helm->drain({1}, false, false, now);
  EXPECT_TRUE(helm->recall(1, told, now));
  EXPECT_FALSE(helm->state().drained[1]);
}

TEST_F(HelmTest, AnImportedPinYieldsToALaterOneThatOnlyItsSiteKnows) {
  const LinkIndex link = layout->sites[1].links[0];
  const auto pin = [&](Lever lever) {
    helm->pin({link}, lever, false, now);
    return SiteOverrides{.pins = {{layout->links[link].name, lever}}, .stamps = helm->stamps(1)};
  };
  const SiteOverrides earlier = pin(Lever::withdraw);
  pin(Lever::announce);
  const nlohmann::json exported = export_plan(helm->state(), *layout, now);
  const SiteOverrides later = pin(Lever::withdraw);

  take_over(State(*layout, now), 1);
  helm->import(read_exported_plan(exported, *layout, now), now);
  EXPECT_FALSE(helm->recall(1, earlier, now));
  EXPECT_EQ(helm->state().pins[link], Lever::announce);
  EXPECT_TRUE(helm->recall(1, later, now));
  EXPECT_EQ(helm->state().pins[link], Lever::withdraw);
}

TEST_F(HelmTest, APinFromAnExportWithoutStampsYieldsToTheSitesButOneWrittenByHandDoesNot) {
  const auto unstamped = [](nlohmann::json document) {
    document.erase("stamps");
    return document;
  };
  helm->pin({2}, Lever::prepend_1, false, now);
  const nlohmann::json exported = unstamped(export_plan(helm->state(), *layout, now));
  helm->pin({2}, Lever::withdraw, false, now);
  take_over(load_state(unstamped(save_state(helm->state(), *layout, now)), *layout, now), 1);
  const SiteOverrides later{.pins = {{layout->links[2].name, Lever::withdraw}}, .stamps = helm->stamps(1)};

  const auto pin_after = [&](const nlohmann::json& plan) {
    take_over(State(*layout, now), 2);
    helm->import(read_exported_plan(plan, *layout, now), now);
    EXPECT_EQ(helm->state().pins[2], Lever::prepend_1);
    helm->recall(1, later, now);
    return helm->state().pins[2];
  };
  EXPECT_EQ(pin_after(exported), Lever::withdraw);
  EXPECT_EQ(pin_after({{"format", 1}, {"plan", exported["plan"]}, {"pins", exported["pins"]}}),
            Lever::prepend_1);
}

TEST_F(HelmTest, LeavesNoBlackHoleThoughThePlannerMayNotAct) {
  const nlohmann::json plan{{"format", 1}, {"plan", {{"s1/a", "withdraw"}, {"s1/b", "withdraw"}}}};
  for (const Mode mode : {Mode::advise, Mode::frozen}) {
    take_over(State(*layout, now));
    silent_site = -1;
    helm->set_mode(mode);
    helm->import(read_exported_plan(plan, *layout, now), now);
    helm->drain({0}, true, true, now);
    helm->pin({3}, Lever::withdraw, true, now);
    run_for(20s);
    EXPECT_FALSE(layout->has_transit(1, orders()));
    silent_site = 2;
    run_for(5s);
    EXPECT_THAT(orders(), ElementsAre(Lever::withdraw, Lever::withdraw, Lever::announce, Lever::withdraw,
                                      Lever::announce, Lever::announce));
  }
}

TEST_F(HelmTest, RefusesADrainWhileNoTransitIsSure) {
  adjust = [](SiteIndex, SiteReport& report) { report.usable.assign(2, false); };
  run_for(1s);
  EXPECT_THROW(helm->drain({0}, true, false, now), InputError);
  helm->drain({0}, true, true, now);
  helm->drain({0}, false, false, now);
  EXPECT_TRUE(is_plain());
}

TEST_F(HelmTest, PlansForASecondFloodThatNoCountersMeasure) {
  bool is_second_flood = false;
  adjust = [&](SiteIndex site, SiteReport& report) {
    if (site == 2 || (site == 0 && is_second_flood)) report.loads.assign(2, {4.9e9, 1e5, true});
  };
  for (int second = 0; second < 600; ++second) {
    if (tick()) helm->adopt({}, now);
  }
  is_second_flood = true;
  run_for(20s);
  EXPECT_FALSE(is_plain());
}

TEST_F(HelmTest, AFullLinkHasMissesAlthoughNoClientIsKnown) {
  adjust = [](SiteIndex, SiteReport& report) { report.arrivals.clear(); };
  take_over(State(*layout, now));
  helm->set_mode(Mode::frozen);
  gbps_at_s0 = 50;
  run_for(2s);
  EXPECT_NEAR(helm->measured().missed_share, 1.0 / 3, 0.02);
}

TEST_F(HelmTest, ANewSiteBeginsWithoutAPenalty) {
  const Layout smaller(small_mesh(2));
  State state(smaller, now);
  state.history.record(Levers(4), now);
  silent_site = 2;
  take_over(load_state(save_state(state, smaller, now), *layout, now));
  run_for(6s);
  silent_site = -1;
  run_for(2s);
  EXPECT_EQ(helm->state().history.penalties[4].at(now).junos, 0);
}

TEST_F(HelmTest, ClientsOnALinkThatHasJustComeUpAreNotDatedToBeforeThat) {
  State state(*layout, now);
  state.history.record(Levers(6), now);
  state.clients.record({{100, 0, 1}}, state.history, now + 1s, 30s, false);
  EXPECT_EQ(state.clients.networks.at(100).sightings.back().last, 1);
}

TEST_F(HelmTest, ALeaderWithAnOlderConfigKeepsThePinsAndDrainsOfWhatItLacks) {
  helm->pin({5}, Lever::prepend_1, false, now);
  helm->drain({2}, true, false, now);
  const Layout older(small_mesh(2));
  const State stale = load_state(save_state(helm->state(), *layout, now), older, now);
  const State state = load_state(save_state(stale, older, now), *layout, now);
  EXPECT_THAT(state.drained, ElementsAre(false, false, true));
  EXPECT_EQ(state.pins[5], Lever::prepend_1);
}

TEST_F(HelmTest, AnExportStillLoadsOnceASiteThatItNamesIsRetired) {
  helm->pin({5}, Lever::prepend_1, false, now);
  helm->drain({1, 2}, true, false, now);
  EXPECT_THAT(
      read_exported_plan(export_plan(helm->state(), *layout, now), Layout(small_mesh(2)), now).drained,
      ElementsAre(false, true));
}

TEST_F(HelmTest, AdviceChangesNothingAndAFrozenHelmDoesNotEvenAdvise) {
  helm->set_mode(Mode::frozen);
  flood_for(20s);
  EXPECT_TRUE(helm->state().decisions.empty());
  helm->set_mode(Mode::advise);
  flood_for(100s);
  EXPECT_TRUE(is_plain());
  ASSERT_EQ(helm->state().decisions.size(), 1);
  EXPECT_TRUE(helm->state().decisions[0].advice);
}

TEST_F(HelmTest, ThePlannerLeavesPinsAlone) {
  helm->pin({0, 1}, Lever::announce, false, now);
  flood_for(30s);
  EXPECT_THAT(Levers({helm->state().plan[0], helm->state().plan[1]}), Each(Lever::announce));
}

TEST_F(HelmTest, DropsAProposalThatAnOperatorOvertook) {
  gbps_at_s0 = 18;
  std::optional<Situation> situation;
  while (!situation) situation = tick();
  const Proposal proposal = propose(*situation);
  ASSERT_FALSE(proposal.changes.empty());
  helm->set_mode(Mode::frozen);
  helm->adopt(proposal, now);
  EXPECT_TRUE(is_plain());
}

TEST_F(HelmTest, RefusesToWithdrawTheLastLiveSiteUnlessForced) {
  silent_site = 2;
  run_for(5s);
  EXPECT_THROW(helm->drain({0, 1}, true, false, now), InputError);
  EXPECT_TRUE(is_plain());
  helm->drain({0, 1}, true, true, now);
  EXPECT_EQ(layout->sites_with_transit(orders()), 1);
}

TEST_F(HelmTest, AnnouncesWhatThePlanHeldBackWhenOtherSitesFail) {
  helm->import(read_exported_plan({{"format", 1}, {"plan", {{"s1/a", "withdraw"}, {"s1/b", "withdraw"}}}},
                                  *layout, now),
               now);
  run_for(60s);
  EXPECT_FALSE(layout->has_transit(1, orders()));
  silent_site = 2;
  run_for(6s);
  EXPECT_TRUE(layout->has_transit(1, orders()));
}

TEST_F(HelmTest, ASiteThatIsOnlyOutOfTouchStillAnnouncesAndItsFloodIsNotOver) {
  gbps_at_s0 = 18;
  run_for(5s);
  silent_site = 0;
  cut_off = true;
  run_for(10s);
  const Levers before = orders();
  const double penalty = helm->state().history.penalties[0].at(now).junos;
  run_for(10min);
  const Situation situation = helm->situation(Goal::relieve, now);
  EXPECT_EQ(situation.start, orders());
  EXPECT_THAT(situation.fixed, ElementsAre(true, true, false, false, false, false));
  EXPECT_LE(helm->state().history.penalties[0].at(now).junos, penalty);
  EXPECT_EQ(std::pair(orders()[0], orders()[1]), std::pair(before[0], before[1]));
  EXPECT_FALSE(is_plain());
  EXPECT_THROW(helm->drain({1, 2}, true, false, now), InputError);
}

TEST_F(HelmTest, BeingCutOffDoesNotReviveASiteThatWasDown) {
  silent_site = 2;
  run_for(5s);
  cut_off = true;
  run_for(5s);
  EXPECT_FALSE(helm->is_usable(4, now));
}

TEST_F(HelmTest, ASuccessorInheritsThePlanAndWhatIsInFlight) {
  helm->pin({5}, Lever::prepend_2, false, now);
  flood_for(5s);
  const nlohmann::json saved = save_state(helm->state(), *layout, now);
  const Levers before = orders();
  const Duration in_flight_for = now - helm->state().history.newest().began;
  now += 5h;  // Another controller's clock.
  take_over(load_state(nlohmann::json::parse(saved.dump()), *layout, now));
  EXPECT_EQ(save_state(helm->state(), *layout, now), saved);
  run_for(5s);
  EXPECT_EQ(orders(), before);
  EXPECT_EQ(now - helm->state().history.newest().began, in_flight_for + 5s);
}

TEST_F(HelmTest, AStateThatIsTooLargeToStoreKeepsItsOrdersAndPenalties) {
  flood_for(5s);
  const nlohmann::json saved = save_state(helm->state(), *layout, now);
  std::string text = saved.dump();
  for (const bool knows_clients : {true, false}) {
    const size_t max_bytes = text.size() - 1;
    text = dump_within(saved, max_bytes);
    EXPECT_LE(text.size(), max_bytes);
    const State state = load_state(nlohmann::json::parse(text), *layout, now);
    EXPECT_EQ(state.orders(*layout), orders());
    EXPECT_NEAR(state.history.penalties[0].at(now).junos, helm->state().history.penalties[0].at(now).junos,
                1);
    EXPECT_EQ(state.clients.total_activity() > 0, knows_clients);
  }
}

TEST_F(HelmTest, StoredStateSurvivesTheRetirementOfASite) {
  helm->pin({2}, Lever::prepend_1, false, now);
  helm->drain({0}, true, false, now);
  std::vector<config::Site> fewer = small_mesh(3);
  fewer.erase(fewer.begin());
  const Layout smaller(fewer);
  EXPECT_THAT(load_state(save_state(helm->state(), *layout, now), smaller, now).orders(smaller),
              ElementsAre(Lever::prepend_1, Lever::announce, Lever::announce, Lever::announce));
}

TEST_F(HelmTest, AnExportedPlanBringsBackTheModePinsAndDrains) {
  helm->pin({2}, Lever::prepend_1, false, now);
  helm->drain({0}, true, false, now);
  helm->set_mode(Mode::advise);
  const Levers before = orders();
  const nlohmann::json exported = export_plan(helm->state(), *layout, now);

  take_over(State(*layout, now));
  run_for(2s);
  helm->import(read_exported_plan(exported, *layout, now), now);
  EXPECT_EQ(orders(), before);
  EXPECT_THAT(helm->state().drained, ElementsAre(true, false, false));
  EXPECT_EQ(helm->mode(), Mode::advise);
}

TEST_F(HelmTest, AnOlderPlanLiftsNothingThatWasSetSince) {
  helm->set_mode(Mode::automatic);
  helm->pin({2}, Lever::prepend_1, false, now);
  const nlohmann::json exported = export_plan(helm->state(), *layout, now);
  helm->pin({2, 3}, Lever::prepend_2, false, now);
  helm->drain({0}, true, false, now);
  helm->set_mode(Mode::frozen);
  const Levers before = orders();

  helm->import(read_exported_plan(exported, *layout, now), now);
  EXPECT_EQ(orders(), before);
  EXPECT_EQ(helm->mode(), Mode::frozen);
}

TEST_F(HelmTest, RefusesAPlanWhoseDrainsWouldLeaveNoRoute) {
  helm->drain({0}, true, false, now);
  const nlohmann::json plan{{"format", 1}, {"plan", nlohmann::json::object()}, {"drained", {"s1", "s2"}}};
  EXPECT_THROW(helm->import(read_exported_plan(plan, *layout, now), now), InputError);
  EXPECT_THAT(helm->state().drained, ElementsAre(true, false, false));
}

TEST_F(HelmTest, RefusesPlansThatAreNotForThisMesh) {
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

TEST_F(HelmTest, ForeseesWhereADrainedSitesLoadWillGo) {
  gbps_at_s0 = 8;
  run_for(10s);
  const Prospect prospect =
      look_ahead(helm->situation(Goal::relieve, now), {{0, Lever::withdraw}, {1, Lever::withdraw}}, false);
  EXPECT_NEAR(prospect.before.utilisation[0], 0.8, 0.01);
  EXPECT_NEAR(prospect.after.utilisation[0], 0, 0.01);
  EXPECT_NEAR(prospect.after.utilisation[1] + prospect.after.utilisation[2], 0.8, 0.01);
}

TEST_F(HelmTest, NeverWithdrawsTheLastSiteHoweverFullItIs) {
  helm->drain({1}, true, true, now);
  silent_site = 2;
  for (const double gbps : {15, 40, 400}) {
    gbps_at_s0 = gbps;
    for (int second = 0; second < 45; ++second) {
      run_for(1s);
      ASSERT_TRUE(layout->has_transit(0, orders())) << gbps << " Gbps, second " << second;
    }
  }
}

TEST_F(HelmTest, DropsAPlanThatReliesOnSitesThatHaveSinceFailed) {
  helm->drain({1}, true, true, now);
  gbps_at_s0 = 18;
  for (int ticks = 0; ticks < 10 && !tick(); ++ticks) continue;
  silent_site = 2;
  for (int ticks = 0; ticks < 5; ++ticks) tick();
  helm->adopt({.changes = {{0, Lever::announce, Lever::withdraw}, {1, Lever::announce, Lever::withdraw}},
               .without_changes = helm->measured(),
               .with_changes = helm->measured()},
              now);
  EXPECT_TRUE(layout->has_transit(0, orders()));
}

TEST_F(HelmTest, ForecastsAndMeasuresANetworkWithoutARouteAsLate) {
  std::vector<Pull> all(6);
  for (LinkIndex link = 0; link < 6; ++link) all[link] = {link, Lever::withdraw};
  const Prospect prospect = look_ahead(helm->situation(Goal::relieve, now), all, false);
  EXPECT_NEAR(prospect.before.missed_share, 0, 1e-3);
  EXPECT_NEAR(prospect.after.missed_share, 1, 1e-3);

  helm->drain({0, 1, 2}, true, true, now);
  run_for(1s);
  EXPECT_NEAR(helm->measured().missed_share, 1, 1e-3);
}

// Junos charges 1,000 for a withdrawal and as much for the return, and suppresses above 3,000.
TEST_F(HelmTest, LeavesALinkEnoughOfJunosBudgetToComeBack) {
  for (const std::optional<Lever> lever : {std::optional(Lever::withdraw), std::optional<Lever>()}) {
    helm->pin({0, 1}, lever, true, now);
    run_for(60s);
  }
  take_over(load_state(save_state(helm->state(), *layout, now), *layout, now));
  run_for(5s);
  const Situation situation = helm->situation(Goal::relieve, now);
  const Trial trial({}, situation);
  EXPECT_FALSE(trial.allows(0, Lever::withdraw));
  EXPECT_TRUE(trial.allows(0, Lever::prepend_1));
  EXPECT_TRUE(trial.allows(2, Lever::withdraw));
}

}  // namespace
}  // namespace seawall::steering
