// A key's attempts, whatever the order in which voters and owners hear of them.
#include <gtest/gtest.h>

#include "ledger/claim/origins.hpp"
#include "ledger/claim/verdict.hpp"
#include "ledger/membership/retention.hpp"
#include "ledger/voter/book.hpp"
#include "mesh/run_id.hpp"
#include "tests/ledger/fake_store.hpp"
#include "tests/ledger/mesh_shape.hpp"

namespace seawall::ledger {
namespace {

struct Update {
  Attempt attempt;
  std::string answer;
  Via via = Via::log;
};

struct Story {
  std::vector<Update> updates;
  std::string verdict;  ///< An answer, "open" or "free".
};

/// Attempts follow one another, each while the one before has no outcome. Any outcome may come late.
Story draw_story(Random& random) {
  Story story;
  std::vector<std::string> late_successes;
  std::vector<std::string> late_failures;
  bool has_open = false;
  std::string last;
  for (std::uint64_t left = 1 + random.below(4); left-- > 0;) {
    Attempt attempt{.owner_run = 1 + random.below(1000), .number = 10 + left, .origin = {3}};
    const auto tell = [&](State state, const std::string& answer = "") {
      attempt.state = state;
      story.updates.push_back({attempt, answer});
    };
    tell(State::claimed);
    const bool is_not_run = left > 0 && random.chance(0.5);
    if (left > 0) story.updates.push_back({supersede(attempt)});
    if (is_not_run) tell(State::released);
    if (random.chance(0.3)) tell(State::lost);
    if (random.chance(0.3)) {
      has_open |= !is_not_run;
      continue;
    }
    const bool fails = random.chance(0.7);
    const std::string answer = fmt::format("{} {}", fails ? "failure" : "success", left);
    attempt.state = State::answered;
    attempt.set_failed(fails);
    tell(State::answered_elsewhere);
    tell(State::answered, answer);
    if (left == 0) last = answer;
    if (left > 0) (fails ? late_failures : late_successes).push_back(answer);
  }
  // Among late ones that are alike, any will do.
  if (last.starts_with("success") || (!last.empty() && late_successes.empty())) {
    story.verdict = last;
  } else if (!late_successes.empty()) {
    story.verdict = "success";
  } else {
    story.verdict = has_open ? "open" : "failure";
  }
  return story;
}

std::string verdict_of(const Attempts& attempts, const std::function<std::string(const Attempt&)>& answer) {
  const Attempt* leading = leading_attempt(attempts);
  if (leading == nullptr) return "free";
  return leading->is_open() ? fmt::format("open {}", leading->number) : answer(*leading);
}

TEST(Attempts, GiveOneVerdictInEveryOrderOfArrival) {
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    Random random(seed);
    Story story = draw_story(random);
    // All comes through the logs, and some from its owner too.
    for (const Update& update : std::vector(story.updates)) {
      if (random.chance(0.5)) story.updates.push_back({update.attempt, update.answer, Via::owner});
    }
    std::set<std::string> verdicts;
    for (int order = 0; order < 12; ++order) {
      FakeStore store;
      Book book(store, 1, 1h, Instant(1h));
      Testimony testimony;
      for (size_t i = story.updates.size(); i > 1; --i)
        std::swap(story.updates[i - 1], story.updates[random.below(i)]);
      for (const auto& [attempt, answer, via] : story.updates) {
        book.apply(attempt, answer, via);
        testimony.learn({attempt, answer});
      }
      verdicts.insert(
          verdict_of(book.attempts({}), [&](const Attempt& one) { return std::string(*book.blob(one)); }));
      verdicts.insert(
          verdict_of(testimony.rivals(1h), [&](const Attempt& one) { return testimony.take_answer(&one); }));
      ASSERT_EQ(book.open_keys().size(), story.verdict == "open" ? 1 : 0) << "seed " << seed;
    }
    ASSERT_EQ(verdicts.size(), 1) << "seed " << seed;
    ASSERT_TRUE(verdicts.begin()->starts_with(story.verdict)) << "seed " << seed << ": " << *verdicts.begin();
  }
}

TEST(Attempts, ASuccessLeadsTheFailureOfARepeatThatRacedIt) {
  for (const std::uint64_t run : {1, 3}) {
    Attempts attempts{{.owner_run = 2, .origin = {3}, .state = State::answered},
                      {.owner_run = run, .origin = {3}, .state = State::answered}};
    attempts[1].set_failed(true);
    EXPECT_EQ(leading_attempt(attempts)->owner_run, 2);
  }
}

TEST(Attempts, AFreedAnswerIsNotTakenForItsSuccessors) {
  const Attempt first{.owner_run = 1, .state = State::answered};
  Attempt freed = first;
  freed.state = State::freed;
  Testimony testimony;
  testimony.learn({first, "502"});
  testimony.learn({{.owner_run = 2, .state = State::answered}, "receipt"});
  testimony.learn({freed});
  EXPECT_EQ(testimony.take_answer(leading_attempt(testimony.rivals(1h))), "receipt");
}

TEST(Attempts, TheCopyOfARedirectIsNoVerdictWhileItsOriginalRuns) {
  Finding finding{.majority_heard = true, .rivals = {{.owner_run = 1, .number = 1}}};
  finding.rivals.emplace_back(successor_of(finding.rivals)).state = State::done;
  EXPECT_EQ(judge(finding, {}, "", Keyring({}), [](std::uint64_t) { return true; }), Verdict::running);
}

TEST(Attempts, ARunningClaimIsNotCalledLostBesideADeadOwners) {
  for (const std::uint64_t dead : {1, 3}) {
    Finding finding{.majority_heard = true, .rivals = {{.owner_run = dead}, {.owner_run = 2}}};
    EXPECT_EQ(judge(finding, {}, "", Keyring({}), [](std::uint64_t run) { return run == 2; }),
              Verdict::running);
  }
}

TEST(Attempts, AreNotRepeatedAwayFromASupersededFailure) {
  Attempt failure{.number = 1, .origin = {3}, .state = State::answered};
  failure.set_failed(true);
  Attempts attempts{failure, supersede(failure), {.number = 2, .origin = {5}}};
  EXPECT_EQ(origin_for_repeat(attempts), std::nullopt);
  attempts[2].origin = {3};
  EXPECT_EQ(origin_for_repeat(attempts), OriginId{3});
}

TEST(Attempts, AreRepeatedOnlyWhereTheirOriginsNameAndTheirGatewayStillAre) {
  config::MeshConfig mesh = mesh_of(2, 2);
  const Attempts lost{{.owner_run = mesh::make_run({0}, 7ULL << 40).value, .origin = origin_id("0")}};
  EXPECT_EQ(find_origin_for_repeat(mesh, lost), mesh.origins.data());
  std::swap(mesh.origins[0].name, mesh.origins[1].name);
  EXPECT_EQ(find_origin_for_repeat(mesh, lost), nullptr);
  std::swap(mesh.origins[0].name, mesh.origins[1].name);
  std::swap(mesh.origins[0].gateways[0], mesh.origins[1].gateways[0]);
  EXPECT_EQ(find_origin_for_repeat(mesh, lost), nullptr);
}

TEST(Retention, FallsOnlyWhenEveryGatewayHasAShorterOne) {
  Roster roster = roster_of(mesh_of(2, 1));
  roster.set_retention_s(600);
  Healths healths;
  healths[{0}].set_retention_s(300);
  EXPECT_EQ(longest_retention_s(roster, healths), 600);
  healths[{1}].set_retention_s(900);
  EXPECT_EQ(longest_retention_s(roster, healths), 900);
  healths[{1}].set_retention_s(400);
  EXPECT_EQ(longest_retention_s(roster, healths), 400);
}

}  // namespace
}  // namespace seawall::ledger
