#include "ledger/voter/book.hpp"

#include <gtest/gtest.h>

#include "tests/ledger/fake_store.hpp"
#include "tests/ledger/mesh_shape.hpp"
#include "tests/support/open_bug.hpp"

namespace seawall::ledger {
namespace {

class BookTest : public testing::Test {
 protected:
  BookTest() { restart(); }

  void restart() { book.emplace(store, ++runs, 1h, now); }
  void apply(std::uint64_t key, State state, std::string_view blob = {}) {
    book->apply({.key = key_number(key), .number = 1, .state = state}, blob, Via::owner);
  }
  void pass(Duration span) {
    book->set_time(now += span);
    if (book->head_is_due()) book->rewrite_open_keys({});
    book->commit();
  }

  FakeStore store;
  Instant now{1h};
  std::uint64_t runs = 0;
  std::optional<Book> book;
};

TEST_F(BookTest, ARestartFindsExactlyTheKeysThatAreOpen) {
  constexpr std::uint64_t kKeys = 400;
  Random random(1);
  for (int crash = 0; crash < 30; ++crash) {
    for (std::uint64_t commits = random.below(100); commits > 0; --commits) {
      const Attempt attempt{.key = key_number(random.below(kKeys)),
                            .number = random.below(3),
                            .state = static_cast<State>(random.below(7))};
      book->apply(attempt, "blob", Via::owner);
      pass(random.below(900) * 1ms);
    }
    restart();
    for (std::uint64_t key = 0; key < kKeys; ++key) {
      const Attempt* leading = leading_attempt(book->attempts(key_number(key)));
      const bool is_open = leading != nullptr && leading->is_open();
      ASSERT_EQ(book->open_keys().contains(key_number(key)), is_open) << "crash " << crash << ", key " << key;
      if (is_open) ASSERT_EQ(book->blob(*leading), "blob");
    }
  }
}

TEST_F(BookTest, AnOldOpenKeyDoesNotMakeARestartReadTheWholeLog) {
  apply(0, State::claimed, "note");
  for (std::uint64_t key = 1; key < 1000; ++key) {
    apply(key, State::done);
    pass(1s);
  }
  store.records_read = 0;
  restart();
  EXPECT_EQ(book->open_keys().size(), 1);
  EXPECT_LT(store.records_read, 20);
}

TEST_F(BookTest, AnOpenKeyExpiresThoughItIsWrittenAgain) {
  apply(0, State::lost, "note");
  for (int step = 0; step < 360; ++step) pass(10s);
  EXPECT_EQ(book->blob(book->attempts(key_number(0)).at(0)), "note");
  pass(10s);
  EXPECT_TRUE(book->attempts(key_number(0)).empty());
  EXPECT_TRUE(book->open_keys().empty());
}

TEST_F(BookTest, ALostKeyKeepsItsNoteThroughAPauseThatOutlastsTheAnswers) {
  book->set_answer_retention(5min);
  apply(0, State::lost, "note");
  pass(10s);
  pass(6min);
  for (int step = 0; step < 3; ++step) pass(5s);
  restart();
  EXPECT_EQ(book->blob(book->attempts(key_number(0)).at(0)), "note");
}

TEST_F(BookTest, TakesACopysNoteIfItsOwnHasGone) {
  apply(0, State::lost, "note");
  store.expire(0, store.blobs_end());
  book->apply({.key = key_number(0), .number = 1, .state = State::lost}, "note", Via::log);
  EXPECT_EQ(book->blob(book->attempts(key_number(0)).at(0)), "note");
}

TEST_F(BookTest, AClaimIsCopiedAtAnyAgeUnlessItsKeyHasAnOutcome) {
  apply(1, State::done);
  for (const std::uint64_t key : {0, 1})
    book->apply({.key = key_number(key), .owner_run = 1, .number = 2, .time_s = 9000}, "", Via::log);
  EXPECT_EQ(book->for_sending(book->attempts(key_number(0)).at(0))->time_s, 8999);
  EXPECT_EQ(book->attempts(key_number(1)).size(), 1);
}

TEST_F(BookTest, AFailureStaysSupersededForAsLongAsTheRetryIsKept) {
  Attempt first{.owner_run = 1, .origin = {3}, .state = State::released};
  book->apply(supersede(first), "", Via::owner);
  book->apply(first, "", Via::owner);
  pass(50min);
  book->apply({.owner_run = 2, .origin = {3}, .state = State::lost}, "note", Via::owner);
  pass(50min);
  first.state = State::answered;
  first.set_failed(true);
  book->apply(first, "502", Via::owner);
  pass(5s);
  restart();
  EXPECT_EQ(book->open_keys().size(), 1);
  EXPECT_EQ(leading_attempt(book->attempts({}))->owner_run, 2);
}

TEST_F(BookTest, AnOutcomeThatWasDatedLateYieldsToItsKeysNextUse) {
  for (const State state : {State::lost, State::answered}) {
    const Key key = key_number(static_cast<std::uint64_t>(state));
    book->apply({.key = key, .owner_run = 2, .state = State::answered}, "first", Via::owner);
    pass(55min);
    book->apply({.key = key, .owner_run = 1}, "", Via::log);
    EXPECT_EQ(leading_attempt(book->attempts(key))->owner_run, 2);
    book->apply({.key = key, .owner_run = 1, .state = state}, "second", Via::owner);
    EXPECT_EQ(leading_attempt(book->attempts(key))->owner_run, 1);
  }
}

TEST_F(BookTest, AnOutcomeThatIsReadAfterItsKeysNextUseDoesNotReplaceThat) {
  test::OpenBug bug("a voter dates an owner's update by when it reads it");
  book->apply({.owner_run = 1}, "", Via::owner);
  pass(100min);
  book->apply({.owner_run = 2, .time_s = 35 * 60, .state = State::answered}, "second", Via::log);
  book->apply({.owner_run = 1, .state = State::answered}, "first", Via::owner);
  const Attempt* leading = leading_attempt(book->attempts({}));
  ASSERT_NE(leading, nullptr);
  bug.expect_at_most("wrong responses", leading->owner_run == 2 ? 0 : 1, 0, 1);
}

TEST_F(BookTest, ALateFailureDoesNotPassForItsKeysNextUse) {
  Attempt first{.owner_run = 1, .origin = {3}, .state = State::answered};
  first.set_failed(true);
  book->apply(supersede(first), "", Via::owner);
  book->apply({.owner_run = 2, .origin = {3}, .state = State::answered}, "receipt", Via::owner);
  pass(55min);
  book->apply(first, "502", Via::owner);
  EXPECT_EQ(leading_attempt(book->attempts({}))->owner_run, 2);
}

TEST_F(BookTest, KeepsKeysForTheRostersRetentionIfThatIsLonger) {
  book->note_rosters_retention(7200);
  apply(0, State::done);
  for (int step = 0; step < 119; ++step) pass(1min);
  restart();
  book->set_retention(5min);
  pass(10s);
  EXPECT_EQ(book->attempts(key_number(0)).size(), 1);
  pass(1min);
  EXPECT_TRUE(book->attempts(key_number(0)).empty());
}

TEST_F(BookTest, LostKeysDoNotFillTheLogByThemselves) {
  for (std::uint64_t key = 0; key < 100; ++key) apply(key, State::lost);
  for (int step = 0; step < 360; ++step) pass(10s);
  EXPECT_EQ(store.end(), 100);
}

TEST_F(BookTest, ACopyKeepsItsAge) {
  book->apply({.key = key_number(0), .time_s = 3000, .state = State::done}, "", Via::log);
  pass(600s);
  EXPECT_EQ(book->for_sending(book->attempts(key_number(0)).at(0))->time_s, 3599);
  pass(2s);
  EXPECT_TRUE(book->attempts(key_number(0)).empty());
}

TEST_F(BookTest, AKeyThatIsRetriedWithoutEndStaysSmall) {
  for (std::uint64_t number = 0; number < 1000; ++number) {
    for (const State state : {State::claimed, State::released})
      book->apply({.number = number, .state = state}, "", Via::owner);
  }
  EXPECT_LT(book->attempts({}).size(), storage::kMaxGroup + 1);
  EXPECT_LT(store.end(), 20'000);
}

TEST_F(BookTest, AMarkInALostPartOfTheLogGoesBackToWhereThatBegan) {
  apply(0, State::done);
  pass(1s);
  store.finish_sync();
  apply(1, State::done);
  pass(1s);
  const Mark mark = book->end();
  store.crash();
  restart();
  apply(2, State::done);
  EXPECT_EQ(book->position_after(mark, {}), 1);
}

TEST(Attempts, AreRepeatedOnlyIfAllThatAreOpenHaveOneOrigin) {
  Attempts attempts{{.number = 1, .origin = {1}, .state = State::lost}, {.number = 2, .origin = {2}}};
  EXPECT_EQ(origin_for_repeat(attempts), std::nullopt);
  attempts[1].state = State::released;
  EXPECT_EQ(origin_for_repeat(attempts), OriginId{1});
}

}  // namespace
}  // namespace seawall::ledger
