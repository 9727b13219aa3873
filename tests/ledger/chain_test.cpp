#include "ledger/keys/chain.hpp"

#include <gtest/gtest.h>

namespace seawall::ledger {
namespace {

using enum Verdict;
using Kind = Move::Kind;

auto saying(const Redirect& redirect) {
  return [redirect](const Destination&) { return redirect; };
}

TEST(Chains, AFirstStepDecidesTheMoveAndWhatAMisfitIsTold) {
  struct Row {
    const char* name;
    Step step;
    Kind move;
    Verdict as_misfit;
  };
  const auto followed = saying({.is_followed = true});
  const auto elsewhere = saying({});
  const auto for_anyone = saying({.for_anyone = "bare"});
  const std::vector<Row> rows = {
      {"a success", {.status = 200}, Kind::stop, mismatch},
      {"a follower's success",
       {.status = 200, .read_redirect = saying({.is_to_a_follower = true})},
       Kind::stop,
       off_chain},
      {"not modified", {.status = 304}, Kind::stop, mismatch},
      {"an error", {.status = 500}, Kind::stop, mismatch},
      {"running", {.is_running = true}, Kind::stop, mismatch},
      {"see other", {.status = 303}, Kind::stop, off_chain},
      {"unreadable", {}, Kind::look_further, off_chain},
      {"unreadable at one voter", {.majority_heard = false}, Kind::stop, off_chain},
      {"its own, unreadable", {.verdict = answer_withheld}, Kind::stop, off_chain},
      {"at one voter", {.status = 307, .majority_heard = false}, Kind::ask_majority, off_chain},
      {"followed", {.status = 308, .read_redirect = followed}, Kind::follow, off_chain},
      {"not followed", {.status = 302, .read_redirect = elsewhere}, Kind::look_further, off_chain},
      {"a new cookie", {.verdict = in_use, .status = 307, .read_redirect = followed}, Kind::follow, in_use},
      {"a new token",
       {.verdict = in_use, .status = 307, .read_redirect = elsewhere},
       Kind::look_further,
       in_use},
      {"a slash", {.verdict = in_use, .status = 307, .read_redirect = for_anyone}, Kind::replay, in_use},
      {"another's slash", {.status = 307, .read_redirect = for_anyone}, Kind::look_further, off_chain}};
  for (const auto& [name, step, move, as_misfit] : rows) {
    Walk walk;
    EXPECT_EQ(judge_step(walk, step).kind, move) << name;
    EXPECT_EQ(walk.as_misfit, as_misfit) << name;
  }
}

TEST(Chains, NoLaterStepTurnsAMisfitIntoAMismatch) {
  Walk walk;
  const Step redirect{.status = 307, .read_redirect = saying({.is_followed = true})};
  for (size_t i = 0; i < kMaxRedirects; ++i) ASSERT_EQ(judge_step(walk, redirect).kind, Kind::follow);
  for (const Step& last : {redirect, Step{.status = 200}}) {
    EXPECT_EQ(judge_step(walk, last).kind, Kind::stop);
    EXPECT_EQ(walk.as_misfit, off_chain);
  }
}

TEST(Chains, ARequestRunsOnlyBehindAStepThatItFollows) {
  Walk walk;
  pass_step(walk, State::answered, true);
  EXPECT_FALSE(walk.may_run);
  judge_step(walk, {.status = 307, .read_redirect = saying({.is_followed = true})});
  EXPECT_TRUE(walk.may_run);
}

TEST(Chains, BehindAnUnreadableStepAFollowerRetriesOnlyIfThatAnswerMayCome) {
  const Step next{.status = 307, .read_redirect = [](const Destination& destination) {
                    return Redirect{.is_followed = !destination.may_be_retry};
                  }};
  for (const auto& [state, verdict] :
       {std::pair(State::done, off_chain), {State::answered_elsewhere, running}}) {
    Walk walk;
    ASSERT_EQ(judge_step(walk, {}).kind, Kind::look_further);
    pass_step(walk, state, false);
    EXPECT_EQ(judge_step(walk, next).kind, Kind::look_further);
    EXPECT_EQ(verdict_at_end(walk, State::answered), verdict);
  }
}

TEST(Chains, ALastStepWithoutAnOutcomeGivesItsOwnVerdict) {
  for (const auto& [state, verdict] : {std::pair(State::claimed, outcome_lost),
                                       {State::lost, outcome_lost},
                                       {State::answered_elsewhere, running},
                                       {State::done, off_chain}})
    EXPECT_EQ(verdict_at_end({.as_misfit = off_chain}, state), verdict);
}

}  // namespace
}  // namespace seawall::ledger
