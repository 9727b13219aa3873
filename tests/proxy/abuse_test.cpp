// Bots and clients on virtual time.
#include <gtest/gtest.h>

#include "base/random.hpp"
#include "proxy/abuse/sources.hpp"

namespace seawall::proxy {
namespace {

std::uint32_t no_loss() {
  return 0;
}

IpAddress address(int number) {
  return IpAddress::from_v4(0xc6336400 + number);
}

class Abuse : public testing::Test {
 protected:
  struct Client {
    IpAddress source;
    Duration gap;  // between an answer and the next request
    bool heeds_retry_after = false;
    Instant due;
    Pace pace{due};
    int served = 0;
    int slowed = 0;
    std::uint32_t losses = 0;
    /// When its next request is due. Requests that are overdue follow each other by `gap`.
    std::function<Instant(int sent)> schedule;
  };

  size_t add(int source, Duration gap, bool heeds_retry_after = false) {
    clients.push_back({address(source), gap, heeds_retry_after, now});
    return clients.size() - 1;
  }

  void add_crowd() {
    for (int bot = 100; bot < 110; ++bot) add(bot, 100ms);
  }

  void run(Duration length, bool cap_is_tight) {
    for (const Instant end = now + length; now < end; now += 10ms) {
      if (cap_is_tight) sources.on_pressure(now);
      for (Client& client : clients) {
        if (now >= client.due && !sources.is_banned(now, client.source)) request(client);
      }
    }
  }

  /// A fresh bot every ten seconds keeps it up.
  void run_siege(Duration length) {
    for (int bot = 0; bot < length / 10s; ++bot) {
      add(200 + bot, 100ms);
      run(10s, true);
    }
  }

  void request(Client& client) {
    client.due = now + client.gap;
    const Manner manner = client.pace.on_request(now, false, [&] { return client.losses; });
    if (manner == Manner::defiant) {
      sources.on_offence(now, client.source, Ending::flooding);
      client.pace = Pace(now);  // it reconnects
      client.losses = 0;
      return;
    }
    const Treatment treatment =
        sources.on_request(now, client.source, manner, {.mesh_is_busy = mesh_is_busy});
    const bool slowed = treatment == Treatment::slow_down;
    const Duration wait = treatment == Treatment::spare_only ? wait_for_spare : Duration();
    ++(slowed ? client.slowed : client.served);
    client.pace.on_answer(now + wait, slowed);
    client.due = slowed && client.heeds_retry_after ? now + 1s : client.due + wait;
    if (client.schedule) client.due = std::max(client.due, client.schedule(client.served + client.slowed));
    for (Duration timeout = client.gap + 250ms; random.chance(loss); timeout *= 2) {
      client.due += std::min<Duration>(timeout, 4s);  // the gateway's nudges undo further doublings
      ++client.losses;
    }
  }

  bool banned(int source) { return sources.is_banned(now, address(source)); }

  Instant now = Instant() + 1h;
  Duration wait_for_spare{};
  bool mesh_is_busy = true;
  double loss = 0;
  Random random{1};
  Sources sources;
  std::vector<Client> clients;
};

TEST_F(Abuse, WhileTheMeshHasRoomABacklogIsNotRefusedButAFloodIsStillBanned) {
  mesh_is_busy = false;
  add_crowd();
  run(5s, true);
  EXPECT_TRUE(sources.under_siege(now));
  for (const Client& client : clients) EXPECT_EQ(client.slowed, 0);
  run(15s, true);
  EXPECT_TRUE(banned(100));
}

TEST_F(Abuse, ACrowdOfFloodersIsBannedAfterAFewRequestsEachAndTheBanExpires) {
  add_crowd();
  run(10s, true);
  for (const Client& bot : clients) {
    EXPECT_TRUE(sources.is_banned(now, bot.source));
    EXPECT_LE(bot.served, 10);
  }
  now += 5min;
  EXPECT_FALSE(banned(100));
}

TEST_F(Abuse, WaitingForSparePermitsDoesNotDisguiseABot) {
  wait_for_spare = 2s;
  add_crowd();
  run(15s, true);
  for (const Client& bot : clients) EXPECT_TRUE(sources.is_banned(now, bot.source));
}

TEST_F(Abuse, LostPacketsDoNotDisguiseABot) {
  for (const double share : {0.05, 0.15, 0.25}) {
    loss = share;
    sources = {};
    clients.clear();
    for (int bot = 0; bot < 50; ++bot) add(bot, 250ms);
    run_siege(280s);
    int served = 0;
    for (int bot = 0; bot < 50; ++bot) {
      EXPECT_TRUE(banned(bot)) << "at a loss of " << loss << ", after " << clients[bot].served
                               << " answers and " << clients[bot].slowed << " refusals";
      served += clients[bot].served;
    }
    EXPECT_LT(served / 50, 60) << "at a loss of " << loss;
  }
}

TEST_F(Abuse, StrangersThatCatchUpOverALossyPathInASiegeAreNotBanned) {
  loss = 0.15;
  add_crowd();
  run(3s, true);
  for (int source = 1; source <= 50; ++source) {  // each has a request a second, and is that many behind
    clients[add(source, 250ms)].schedule = [first = now - source * 1s](int sent) {
      return first + sent * 1s;
    };
  }
  run_siege(200s);
  EXPECT_TRUE(sources.under_siege(now));
  for (int source = 1; source <= 50; ++source) EXPECT_FALSE(banned(source)) << source;
}

TEST_F(Abuse, ABusyNewcomerOnALossyPathThatHeedsRetryAfterIsNotBanned) {
  loss = 0.15;
  add_crowd();
  add(1, 10ms, true);
  run(60s, true);
  EXPECT_FALSE(banned(1));
}

TEST_F(Abuse, OnACleanPathPausesBetweenBurstsAreBelieved) {
  add_crowd();
  const size_t merchant = add(1, 50ms);
  clients[merchant].schedule = [first = now](int sent) { return first + sent / 20 * 2s; };
  run(60s, true);
  EXPECT_GT(clients[merchant].slowed, 120);
  EXPECT_FALSE(banned(1));
}

TEST_F(Abuse, StragglersOfASiegeGetTwoRequestsEachAndItEndsAfterThem) {
  add_crowd();
  run(3s, true);
  for (int source = 110; source < 120; ++source) {
    const size_t bot = add(source, 300ms);
    run(20s, false);
    EXPECT_TRUE(banned(source));
    EXPECT_EQ(clients[bot].served, 2);
  }
  run(60s, false);
  EXPECT_FALSE(sources.under_siege(now));
}

TEST_F(Abuse, BacklogsOfClientsWithAPastHereOrElsewhereAreNoSiege) {
  for (int source = 1; source <= 10; ++source) sources.on_request(now, address(source), Manner::ordinary, {});
  now += 100s;
  EXPECT_TRUE(sources.can_vouch_for(now, address(1)));
  for (int source = 1; source <= 20; ++source) add(source, 100ms);
  run(500ms, true);
  const std::vector<IpAddress> asked = sources.take_inquiries();
  EXPECT_EQ(asked.size(), 10);
  for (const IpAddress& stranger : asked) {
    EXPECT_FALSE(sources.can_vouch_for(now + 1min, stranger));
    sources.on_vouched_for(now, stranger);
  }
  run(20s, true);
  for (const Client& client : clients) EXPECT_EQ(client.slowed, 0);
}

TEST_F(Abuse, AStrangersBacklogInASiegeIsRefusedButEarnsNoBan) {
  add_crowd();
  run(10s, true);
  const size_t client = add(1, 100ms);
  run(5s, true);
  clients[client].gap = 1s;
  run(20s, true);
  EXPECT_FALSE(banned(1));
  EXPECT_GT(clients[client].served, 20);
}

TEST_F(Abuse, NobodyIsSlowedWhileTheCapHasRoom) {
  add_crowd();
  run(20s, false);
  for (const Client& client : clients) EXPECT_EQ(client.slowed, 0);
}

TEST_F(Abuse, ALoneBusyNewcomerIsNeverSlowed) {
  for (int connection = 0; connection < 50; ++connection) add(1, 10ms);
  run(60s, true);
  for (const Client& client : clients) EXPECT_EQ(client.slowed, 0);
}

TEST_F(Abuse, ABusyRegularKeepsItsSpeedThroughASiege) {
  const size_t merchant = add(1, 10ms);
  run(31s, false);
  add_crowd();
  run(10s, true);
  EXPECT_TRUE(banned(100));
  EXPECT_EQ(clients[merchant].slowed, 0);
}

TEST_F(Abuse, ABusyNewcomerThatHeedsRetryAfterIsSlowedButNotBanned) {
  add_crowd();
  const size_t merchant = add(1, 10ms, true);
  run(20s, true);
  EXPECT_FALSE(banned(1));
  EXPECT_GT(clients[merchant].slowed, 0);
  EXPECT_GT(clients[merchant].served, 20);
}

TEST_F(Abuse, ANatAddressIsNotBannedForTheBotBehindIt) {
  for (int client = 0; client < 100; ++client) add(1, 1s + client * 100ms);
  run(3s, true);
  add_crowd();
  const size_t bot = add(1, 100ms);
  run(20s, true);
  EXPECT_FALSE(banned(1));
  EXPECT_GT(clients[bot].slowed, 0);
  for (int client = 0; client < 100; ++client) EXPECT_EQ(clients[client].slowed, 0);
}

TEST_F(Abuse, RepeatedTricklingOrSilenceEarnsABanThatDoubles) {
  for (int i = 0; i < 7; ++i) EXPECT_FALSE(sources.on_offence(now, address(1), Ending::silent));
  EXPECT_EQ(sources.on_offence(now, address(1), Ending::silent), 5min);
  now += 6min;
  for (int i = 0; i < 2; ++i) EXPECT_FALSE(sources.on_offence(now, address(1), Ending::trickling));
  EXPECT_EQ(sources.on_offence(now, address(1), Ending::trickling), 10min);
  sources.forget_old(now + 19min);
  EXPECT_EQ(sources.size(), 1);
  sources.forget_old(now + 21min);
  EXPECT_EQ(sources.size(), 0);
}

TEST_F(Abuse, TheBacklogAfterAStallAndShortPipelinesAreNotHaste) {
  Pace pace(now);
  now += 60s;
  for (int i = 0; i < 60; ++i) EXPECT_NE(pace.on_request(now, false, no_loss), Manner::hasty);
  for (int burst = 0; burst < 500; ++burst) {
    now += 1s;
    for (int i = 0; i < 4; ++i) EXPECT_NE(pace.on_request(now, i > 0, no_loss), Manner::hasty);
  }
}

TEST_F(Abuse, AnEndlessPipelineIsHaste) {
  Pace pace(now);
  for (int i = 0; i < 30; ++i) pace.on_request(now, true, no_loss);
  EXPECT_EQ(pace.on_request(now, true, no_loss), Manner::hasty);
}

TEST_F(Abuse, TricklingIsToldFromAStalledPathAndASlowLink) {
  Arrival bot(now);
  for (int second = 1; second < 10; ++second) EXPECT_TRUE(bot.on_read(now + second * 1s, 1));
  EXPECT_FALSE(bot.on_read(now + 10s, 1));

  Arrival stalled(now);
  EXPECT_GT(stalled.deadline(), now + 70s);
  EXPECT_TRUE(stalled.on_read(now + 70s, 20));

  Arrival slow_link(now);
  for (Instant at = now; at < now + 1h; at += 1s)
    ASSERT_TRUE(at < slow_link.deadline() && slow_link.on_read(at, 1000));
}

}  // namespace
}  // namespace seawall::proxy
