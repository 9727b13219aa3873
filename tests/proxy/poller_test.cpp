#include "proxy/io/poller.hpp"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <deque>

namespace seawall::proxy {
namespace {

struct Source final : Poller::Listener {
  Source(Poller& poller, std::vector<const Source*>& log) : heard(log) {
    EXPECT_TRUE(poller.add(fd.get(), *this));
  }
  void on_ready(std::uint32_t) override { heard.push_back(this); }

  std::vector<const Source*>& heard;
  UniqueFd fd{eventfd(1, 0)};
};

TEST(Poller, WorkInHandGoesAheadOfABacklogOfNewWorkAndNoneIsLost) {
  Poller poller;
  std::vector<const Source*> heard;
  std::deque<Source> clients;
  for (int i = 0; i < 200; ++i) poller.rank(clients.emplace_back(poller, heard), Poller::Rank::request);
  poller.poll({});
  const size_t first_turn = heard.size();
  ASSERT_LT(first_turn, 100);

  poller.remove(clients.back().fd.get());
  const Source application(poller, heard);
  while (poller.has_queue()) poller.poll({});
  EXPECT_EQ(heard.at(first_turn), &application);
  std::erase(heard, &application);
  ASSERT_EQ(heard.size(), 199);
  for (size_t i = 0; i < heard.size(); ++i) EXPECT_EQ(heard[i], &clients[i]);
}

TEST(Poller, IsNotBehindForHavingBeenIdle) {
  Poller poller;
  poller.poll({});
  const Instant later = Clock::now();
  EXPECT_GE(poller.behind_since(), later);
}

/// A worker whose clock moves only by its work.
class BusyPoller : public testing::Test {
 protected:
  struct Client final : Poller::Listener {
    Client(BusyPoller& owner, Poller::Rank rank, Duration its_cost) : worker(owner), cost(its_cost) {
      EXPECT_TRUE(worker.poller.add(fd.get(), *this));
      worker.poller.rank(*this, rank);
    }
    void on_ready(std::uint32_t) override { served = worker.now += cost; }

    BusyPoller& worker;
    Duration cost;
    std::optional<Instant> served;
    UniqueFd fd{eventfd(1, 0)};
  };

  void add(int count, Poller::Rank rank, Duration cost) {
    for (int i = 0; i < count; ++i) clients.emplace_back(*this, rank, cost);
  }
  void finish() {
    do poller.poll({});
    while (poller.has_queue());
  }
  [[nodiscard]] size_t served() const {
    return std::ranges::count_if(clients, [](const Client& client) { return client.served.has_value(); });
  }

  const Instant start = Clock::now();
  Instant now = start;
  Poller poller{[this] { return now; }};
  std::deque<Client> clients;
};

TEST_F(BusyPoller, GathersHandshakesAndNotRequestsAndDoesNotCountThatAsLag) {
  int calls = 0;
  poller.on_handshake = [&] { ++calls; };
  add(100, Poller::Rank::handshake, 1ms);
  add(1, Poller::Rank::request, 1ms);
  finish();
  EXPECT_EQ(calls, 1);
  EXPECT_EQ(served(), 1);
  EXPECT_EQ(poller.handshake_lag(), 100ms);
  now += 40ms;
  poller.release_handshakes();
  poller.poll({});
  EXPECT_LE(poller.handshake_lag(), 100ms);
  finish();
  EXPECT_EQ(served(), 101);
}

TEST_F(BusyPoller, ARequestDoesNotWaitForABacklogOfHandshakes) {
  add(200, Poller::Rank::handshake, 5ms);
  add(1, Poller::Rank::request, 1ms);
  finish();
  EXPECT_LT(clients.back().served.value() - start, 10ms);
  EXPECT_EQ(served(), 201);
}

TEST_F(BusyPoller, HandshakesTakeNoMoreThanAQuarterOfTheTimeFromABacklogOfRequests) {
  add(100, Poller::Rank::handshake, 1ms);
  add(150, Poller::Rank::request, 1ms);
  finish();
  EXPECT_LE(clients.back().served.value() - start, 200ms);
}

TEST_F(BusyPoller, HandshakesGetAQuarterOfTheTimeBesideABacklogOfRequests) {
  add(50, Poller::Rank::handshake, 1ms);
  add(800, Poller::Rank::request, 1500us);
  finish();
  EXPECT_LT(clients[49].served.value() - start, 300ms);
}

TEST_F(BusyPoller, HandshakesGetAQuarterOfTheTimeBesideWorkBetweenPolls) {
  add(50, Poller::Rank::handshake, 1ms);
  for (; served() < 50; now += 30ms) poller.poll({});
  EXPECT_LT(clients.back().served.value() - start, 220ms);
}

TEST_F(BusyPoller, HandshakesGetMostOfTheTimeThatRequestsLeave) {
  add(100, Poller::Rank::handshake, 500us);
  for (; served() < 100; now += 1ms) poller.poll({});
  EXPECT_LT(clients.back().served.value() - start, 70ms);
}

TEST_F(BusyPoller, ForetellsHowLongTheLastHandshakeWillWaitAndServesThemAll) {
  add(250, Poller::Rank::handshake, 20ms);
  finish();
  add(200, Poller::Rank::handshake, 20ms);
  poller.poll({});
  const Instant foretold = now + poller.handshake_lag();
  finish();
  EXPECT_EQ(served(), 450);
  EXPECT_LT(abs(clients.back().served.value() - foretold), 200ms);
}

TEST_F(BusyPoller, AStallHardlyCountsInTheWaitOfHandshakes) {
  add(1, Poller::Rank::handshake, 5s);
  add(100, Poller::Rank::handshake, 5ms);
  do {
    poller.poll({});
    EXPECT_LT(poller.handshake_lag(), 600ms);
  } while (poller.has_queue());
  EXPECT_EQ(served(), 101);
}

}  // namespace
}  // namespace seawall::proxy
