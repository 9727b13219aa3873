#include "flows/directory/directory.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"
#include "flows/directory/changes.hpp"
#include "flows/site/doors.hpp"

namespace seawall::flows {
namespace {

constexpr Instant kNow = Instant(1h);
constexpr packet::Flow kFlow = {1, 2, 3, 4};

Update header_of(std::uint32_t run) {
  Update update;
  update.set_run(run);
  update.set_gateway(run);
  return update;
}

Update change(std::uint32_t run, bool opened, const packet::Flow& flow, std::uint32_t cookie) {
  Update update = header_of(run);
  append_change(*update.mutable_changes(), opened, flow, cookie);
  return update;
}

TEST(Changes, OfBothFamiliesMixAndTheStoredFormOfIpv4Stays) {
  constexpr packet::Flow kIpv6Flow = {{5, 6}, {7, 8}, 9, 10};
  std::string bytes;
  append_change(bytes, true, kFlow, 5);
  EXPECT_EQ(bytes, std::string("\1\0\0\0\1\0\0\0\2\0\3\0\4\0\0\0\5", 17));
  append_change(bytes, false, kIpv6Flow, 11);
  append_change(bytes, true, kFlow, 12);
  const std::vector<Change> changes = read_changes(bytes);
  ASSERT_EQ(changes.size(), 3);
  EXPECT_TRUE(!changes[1].opened && changes[1].flow == kIpv6Flow && changes[1].cookie == 11);
  EXPECT_TRUE(changes[2].opened && changes[2].flow == kFlow && changes[2].cookie == 12);
  EXPECT_EQ(read_changes(bytes.substr(0, 17 + 40)).size(), 1);
}

TEST(Directory, KeepsANewerFlowThroughALateClose) {
  for (const std::uint32_t newer_run : {1, 2}) {
    Directory directory([](const auto&, const auto&, bool) {});
    directory.apply(change(1, true, kFlow, 100), kNow);
    directory.apply(change(newer_run, true, kFlow, 9000), kNow);
    EXPECT_EQ(directory.find(kFlow).size(), newer_run);
    EXPECT_EQ(directory.find(kFlow).back().cookie, 9000);
    directory.apply(change(1, false, kFlow, 100), kNow);
    ASSERT_EQ(directory.find(kFlow).size(), 1);
    EXPECT_EQ(directory.find(kFlow).front().cookie, 9000);
  }
}

TEST(Directory, MatchesItsGatewayAfterSessionsBreakInMidSnapshot) {
  Random random(1);
  FlowCookies truth;
  Directory directory([&](const packet::Flow& flow, const Claim&, bool added) {
    if (!added) EXPECT_FALSE(truth.contains(flow)) << "a living flow vanished for a moment";
  });
  for (int session = 0; session < 12; ++session) {
    for (int step = 0; step < 60'000; ++step) {
      const auto number = static_cast<std::uint32_t>(random.below(200'000));
      const packet::Flow flow =
          number % 3 == 0 ? packet::Flow{{1, number}, {2, 0}} : packet::Flow{.client = number};
      if (!truth.erase(flow)) truth.set(flow, random());
    }
    const bool breaks = session % 3 == 1;
    make_snapshot({1}, {.flows = truth}, kNow, [&](const Update& update) {
      if (!breaks || !update.ends_snapshot()) directory.apply(update, kNow);
    });
    if (!breaks) EXPECT_TRUE(directory.find_run({1})->flows == truth) << "session " << session;
  }
}

TEST(Directory, FindsWhatASearchOfEveryRunFinds) {
  constexpr std::uint64_t kFlows = 40;
  constexpr std::array<std::uint64_t, 6> kRuns = {1, 2, 1ULL << 56, (2ULL << 56) - 1, 7ULL << 60, UINT64_MAX};
  const auto flow_number = [](std::uint32_t number) {
    return number % 3 == 0 ? packet::Flow{{1, number}, {2, 0}} : packet::Flow{.client = number};
  };
  size_t searches = 0;
  std::function<void(const packet::Flow&)> check;
  Directory directory([&](const packet::Flow& flow, const Claim&, bool) { check(flow); });
  check = [&](const packet::Flow& flow) {
    std::vector<std::pair<RunId, std::uint32_t>> expected;
    std::vector<std::pair<RunId, std::uint32_t>> found;
    for (const auto& [id, run] : directory.runs()) {
      if (const auto cookie = run.flows.find(flow)) expected.emplace_back(id, *cookie);
    }
    for (const Claim& claim : directory.find(flow)) found.emplace_back(claim.run, claim.cookie);
    ASSERT_EQ(found, expected);
    searches += expected.size() == 1 ? 1 : 0;
  };
  Random random(1);
  for (int step = 0; step < 20'000 && !HasFailure(); ++step) {
    const auto gateway = static_cast<std::uint32_t>(random.below(kRuns.size()));
    const RunId id{kRuns[gateway]};
    Update update = change(gateway, random.below(4) == 0, flow_number(random.below(kFlows)), random.below(2));
    update.set_run(id.value);
    update.set_begins_snapshot(random.below(50) == 0);
    update.set_ends_snapshot(random.below(20) == 0);
    directory.apply(update, kNow);
    if (step % 101 == 0) directory.end_runs({gateway}, kNow);
    if (step % 53 == 0) directory.begin_session({gateway}, id, kNow);
    if (step % 211 == 0)
      directory.forget([](RunId, const auto& run) { return run.ended.has_value(); }, 5, true);
    check(flow_number(random.below(kFlows)));
  }
  EXPECT_GT(searches, 1000) << "too few flows had a single holder";
}

TEST(Doors, SpillFromNearToFarAndRefuseOnlyWhatNobodyCanBear) {
  const std::vector<std::vector<OpenGateway>> origins = {{{0, {0.5, 0.5}}, {1, {0, 0}}}, {{2, {0.5, 0.6}}}};
  const Doors doors = share_out(origins);
  ASSERT_EQ(doors.doors.size(), 2);
  EXPECT_DOUBLE_EQ(doors.doors[0].weight, 0.375 + 0.125);
  EXPECT_DOUBLE_EQ(doors.doors[1].weight, 0.375 + 0.075);
  EXPECT_DOUBLE_EQ(doors.refused_share, 0.05);
}

TEST(Doors, AvoidAFillingOriginButRefuseNobodyForIt) {
  std::vector<std::vector<OpenGateway>> origins = {{{0, {0, 1}}, {1, {0, 1}}}, {{2, {0, 1}}}};
  const auto slots_after = [&](OpenGateway& filling) {
    filling.is_filling = true;
    const Doors doors = share_out(origins);
    EXPECT_EQ(doors.refused_share, 0);
    std::string slots;
    for (const auto& [slot, weight] : doors.doors) slots += std::to_string(slot);
    return slots;
  };
  EXPECT_EQ(slots_after(origins[0][0]), "2");
  EXPECT_EQ(slots_after(origins[1][0]), "1");
  EXPECT_EQ(slots_after(origins[0][1]), "01");
}

TEST(Doors, ABusyOriginFirstLosesTheSitesThatHaveAnotherNearby) {
  const auto share_kept = [](Duration to_other) {
    const std::vector<std::vector<OpenGateway>> origins = {{{0, {0.6, 1}, 20ms}}, {{1, {1, 1}, to_other}}};
    return share_out(origins).doors[0].weight;
  };
  EXPECT_LT(share_kept(60ms), 0.01);
  EXPECT_GT(share_kept(190ms), 0.99);
}

}  // namespace
}  // namespace seawall::flows
