// A voter that was down while the others forgot a key.
#include <gtest/gtest.h>

#include "ledger/voter/log_server.hpp"
#include "ledger/wire.hpp"
#include "tests/ledger/fake_store.hpp"
#include "tests/ledger/mesh_shape.hpp"

namespace seawall::ledger {
namespace {

class Downtime : public testing::Test {
 protected:
  Downtime() {
    restart_after(0s);
    run(1min);
    apply(1, State::answered);
    run(30min);
    book->note_service();
    run(5s);
  }

  void restart_after(Duration span) { book.emplace(store, ++runs, 1h, now, Mark(), unix_time += span); }
  void run(Duration span) {
    book->set_time(now += span, unix_time += span);
    book->commit();
  }
  void apply(std::uint64_t number, State state, Duration age = {}, std::uint64_t key = 0) {
    book->apply({.key = key_number(key),
                 .number = number,
                 .time_s = static_cast<std::int32_t>(age / 1s),
                 .state = state},
                "blob", Via::log);
  }
  std::uint64_t leader(std::uint64_t key = 0) {
    const Attempt* leading = leading_attempt(book->attempts(key_number(key)));
    return leading != nullptr && book->blob(*leading) ? leading->number : 0;
  }

  FakeStore store;
  Instant now{1h};
  Duration unix_time = 1000h;
  std::uint64_t runs = 0;
  std::optional<Book> book;
};

TEST_F(Downtime, AgesNothingByTheWallClockAlone) {
  for (int i = 0; i < 50; ++i) {
    restart_after(2h);
    run(30s);
  }
  EXPECT_EQ(leader(), 1);
  run(6min);
  EXPECT_EQ(leader(), 0);
}

TEST_F(Downtime, AgesKeysByAsMuchAsTheControllerConfirms) {
  restart_after(2h);
  book->note_absence({2}, 20min);
  book->commit();
  restart_after(0s);
  book->note_absence({2}, 20min);
  run(9min);
  EXPECT_EQ(leader(), 1);
  run(2min);
  EXPECT_EQ(leader(), 0);
}

TEST_F(Downtime, DoesNotAgeWhatWasCopiedSinceASecondTime) {
  restart_after(40min);
  apply(2, State::answered, 50min, 1);
  apply(3, State::answered, 0min, 2);
  book->note_absence({2}, 40min);
  EXPECT_EQ(leader(), 0);
  run(9min);
  EXPECT_EQ(leader(1), 2);
  run(50min);
  EXPECT_EQ(leader(2), 3);
}

TEST_F(Downtime, IsNotConfirmedByAnAbsenceThatTheVoterRanThrough) {
  run(20min);
  restart_after(2h);
  book->note_absence({2}, 20min);
  run(9min);
  EXPECT_EQ(leader(), 1);
}

TEST_F(Downtime, AnOverdueOutcomeYieldsOnlyToAnAttemptThatWasSent) {
  restart_after(40min);
  apply(2, State::claimed);
  apply(2, State::released);
  EXPECT_EQ(leader(), 1);
  apply(3, State::lost);
  EXPECT_EQ(leader(), 3);
  EXPECT_TRUE(book->open_keys().contains(key_number(0)));
}

TEST_F(Downtime, AnotherAttemptsOutcomeHidesNoClaimFromAReaderOfTheLog) {
  apply(2, State::claimed);
  apply(3, State::claimed, {}, 1);
  apply(3, State::done, {}, 1);
  book->commit();
  const Follower follower({{1}, runs}, {}, runs);
  LogServer server(*book, follower, 1 << 16);
  Pull pull;
  pull.set_ranges(encode_ranges(RangeSet().set()));
  pull.mutable_floors()->Resize(kRangeCount, 0);
  server.handle_pull({2}, pull, now);
  const Page page = server.poll(Layout(), now).at(0).second;
  std::vector<std::uint64_t> claims;
  for (std::string_view items = page.attempts(); const auto item = take_item(items);) {
    if (item->attempt.is_open()) claims.push_back(item->attempt.number);
  }
  EXPECT_EQ(claims, std::vector<std::uint64_t>{2});
}

}  // namespace
}  // namespace seawall::ledger
