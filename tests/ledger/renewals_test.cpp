#include "ledger/claim/renewals.hpp"

#include <gtest/gtest.h>

#include "ledger/voter/book.hpp"
#include "tests/ledger/fake_store.hpp"
#include "tests/ledger/mesh_shape.hpp"

namespace seawall::ledger {
namespace {

TEST(Renewals, CoverOnlyClaimsThatAreHeldForAWholePeriod) {
  Renewals renewals;
  const Ticket ticket;
  int renewed = 0;
  const auto tick = [&] { renewals.tick([&](const Ticket&) { ++renewed; }); };
  {
    Renewals::Entry entry;
    renewals.add(entry, ticket);
    tick();
    EXPECT_EQ(renewed, 0);
    tick();
    tick();
  }
  tick();
  EXPECT_EQ(renewed, 2);
}

/// Whether an attempt that is sent again after `pause` outlasts its first retention.
bool is_renewed(State state, std::uint64_t number, Via via, Duration pause = kRenewalPeriod) {
  FakeStore store;
  const Instant start{1h};
  Book book(store, 1, 5min, start);
  const Attempt attempt{.key = key_number(1), .number = number, .state = state};
  book.apply(attempt, {}, Via::owner);
  book.set_time(start + pause);
  book.apply(attempt, {}, via);
  const auto has_run_out = [&] {
    const Attempts& kept = book.attempts(attempt.key);
    return state == State::claimed ? book.is_overdue(kept.at(0)) : kept.empty();
  };
  book.set_time(start + 5min + 3s);
  const bool is_kept = !has_run_out();
  book.set_time(start + pause + 5min + 3s);
  EXPECT_TRUE(has_run_out());
  return is_kept;
}

TEST(Renewals, KeepARunningClaimAndItsRedirectsAndNothingElse) {
  for (const Via via : {Via::owner, Via::log}) {
    EXPECT_TRUE(is_renewed(State::claimed, 1, via));
    EXPECT_TRUE(is_renewed(State::done, kSuccessorStep + 1, via));
    EXPECT_FALSE(is_renewed(State::claimed, 1, via, 10s));
    for (const State state : {State::lost, State::released, State::done})
      EXPECT_FALSE(is_renewed(state, 1, via));
  }
}

}  // namespace
}  // namespace seawall::ledger
