#include "admission/fairness/sources.hpp"

#include <gtest/gtest.h>

#include "admission/fairness/sockets.hpp"

namespace seawall::admission {
namespace {

constexpr SourceId kSource{1};

class Table : public testing::Test {
 protected:
  Table() { sources.count_time(1h, true); }

  /// Each tick, for a while. Returns whether it earned a ban.
  bool behave(SourceId source, const Usage& usage, Duration span, std::uint32_t pool = 1,
              bool tight = false) {
    bool banned = false;
    for (const Instant end = now + span; now < end; now += 100ms) {
      sources.count_time(100ms, !tight);
      banned |= sources.record(source, usage, pool, now) == Sources::Finding::ban;
    }
    return banned;
  }

  static Usage requests(float count, float refused = 0, float ignored = 0) {
    return {.requests = {count, count - refused, refused},
            .repeats = count,
            .eager = ignored,
            .ignored = ignored};
  }

  [[nodiscard]] Weight weight(SourceId source = kSource) const {
    return sources.judge(source, requests(1), now).weight;
  }

  Instant now{2h};
  Bytes memory = Bytes(Sources::bytes_for(1024));
  Sources sources{memory};
};

TEST(SourceId, IsAnIpv4AddressOrAnIpv6Network) {
  const auto source = [](std::string_view text) { return source_of(*IpAddress::parse(text)); };
  EXPECT_NE(source("192.0.2.1"), source("192.0.2.2"));
  EXPECT_EQ(source("2001:db8:0:1::5"), source("2001:db8:0:1:ffff::6"));
  EXPECT_NE(source("2001:db8:0:1::5"), source("2001:db8:0:2::5"));
  EXPECT_EQ(address_of(source("192.0.2.1")).to_string(), "192.0.2.1");
  EXPECT_EQ(address_of(source("2001:db8:0:1::5")).to_string(), "2001:db8:0:1::");
}

TEST_F(Table, HistoryIsEarnedWhileThereIsRoomAndKeptWhileThereIsNone) {
  behave(kSource, requests(100), 10min, 400, true);
  const Weight newcomer = weight();
  EXPECT_GT(newcomer, 5);
  behave(kSource, requests(100), 4min, 400);
  EXPECT_EQ(weight(), 0);
  behave(kSource, requests(1000), 10min, 400, true);
  EXPECT_GT(weight(), newcomer);
  behave(kSource, requests(100), 30s, 400, true);
  EXPECT_EQ(weight(), 0);
}

TEST_F(Table, RetriesOfRequestsThatWereLightDoNotCount) {
  behave(kSource, requests(100), 4min, 400);
  behave(kSource, {.requests = {.asked = 300, .refused = 300, .excused = 300}, .handshakes = 200}, 1min, 400,
         true);
  EXPECT_EQ(weight(), 0);
  EXPECT_EQ(sources.judge(kSource, {}, now).standing, Standing::busy);
}

TEST_F(Table, ASteadySourceMayMakeUpForASilenceAndNoMore) {
  behave(kSource, requests(10), 10min, 400);
  behave(kSource, {}, 20s, 400);
  behave(kSource, requests(40), 5s, 400, true);
  EXPECT_EQ(weight(), 0);
  behave(kSource, requests(40), 5s, 400, true);
  EXPECT_GT(weight(), 0);
}

TEST_F(Table, ALongSilenceEarnsNoLongerBurst) {
  behave(kSource, requests(10), 10min, 400);
  behave(kSource, {}, 5min, 400, true);
  behave(kSource, requests(100), 6s, 400, true);
  EXPECT_GT(weight(), 0);
}

TEST_F(Table, ASteadyPoolIsLightThoughEveryRequestFollowsAnAnswerAtOnce) {
  behave(kSource, requests(100), 10min, 400);
  behave(kSource, {.requests = {.asked = 100, .served = 100}, .repeats = 100, .eager = 100}, 1min, 400, true);
  EXPECT_EQ(weight(), 0);
}

TEST_F(Table, ASourceThatOutgrowsItsHistoryKeepsTheRateThatItHasEarned) {
  behave(kSource, requests(100), 10min, 400);
  behave(kSource, requests(400), 1min, 400, true);
  Random random(1);
  int light = 0;
  for (int i = 0; i < 4000; ++i) light += sources.judge(kSource, {}, now, &random).weight == 0 ? 1 : 0;
  EXPECT_NEAR(light, 1000, 100);
}

TEST_F(Table, AMillionStrangersPushOutNoRegular) {
  behave(kSource, requests(100), 4min, 400);
  for (std::uint64_t source = 2; source < 1'000'000; ++source) sources.record({source}, requests(1), 1, now);
  const auto regulars = sources.regulars(10, now);
  ASSERT_EQ(regulars.size(), 1);
  EXPECT_NEAR(regulars[0].second, 865, 10);
}

TEST_F(Table, AFlooderComesLastUntilItHeedsItsRefusals) {
  EXPECT_FALSE(behave(kSource, requests(1, 1, 1), 10min));
  EXPECT_EQ(weight(), kFlooder);
  behave(kSource, requests(1, 1, 0), 2s);
  EXPECT_LT(weight(), kFlooder);
}

TEST_F(Table, ASourceThatOpensMoreWhileItsRefusalsAreDelayedIsNoFlooder) {
  const Usage refused = requests(10, 10, 10);
  Usage streams = refused;
  streams.streams = 100;
  for (const auto& [source, usage, pool] :
       {std::tuple{SourceId{2}, refused, 100}, {SourceId{3}, streams, 1}}) {
    for (int tick = 0; sources.judge(source, {}, now).probed_until < now; ++tick)
      ASSERT_TRUE(tick < 100 && !behave(source, refused, 100ms, 1, true));
    EXPECT_FALSE(behave(source, usage, 1s, pool, true));
    EXPECT_FALSE(behave(source, refused, 10min, 1, true));
    EXPECT_LT(weight(source), kFlooder);

    behave(source, {}, 30min);
    EXPECT_TRUE(behave(source, refused, 5s, 1, true));
  }
}

TEST_F(Table, OnlyARateThatNoPoolReachesEarnsABan) {
  // A merchant's pool that takes its latest free connection first, and one that is a tenth of the size.
  EXPECT_FALSE(behave({2}, requests(1400, 1400, 1400), 10min, 5600));
  EXPECT_LT(weight({2}), kFlooder);
  EXPECT_FALSE(behave({3}, requests(1000, 1000, 1000), 10min, 560));
  // A fast client that waits when it is told to, and a backlog of 75 that is refused whole.
  EXPECT_FALSE(behave({4}, requests(1000, 100, 0), 10min));
  EXPECT_FALSE(behave({5}, requests(15, 15, 15), 500ms));

  EXPECT_TRUE(behave(kSource, requests(50, 50, 50), 5s, 10));
  EXPECT_TRUE(sources.is_banned(kSource, now + Sources::kBan - 5s));
  EXPECT_FALSE(sources.is_banned(kSource, now + Sources::kBan));
}

TEST_F(Table, IdleConnectionsGoFromTheHeaviestSourceAndTheNewestFirst) {
  constexpr SourceId kNat{2};
  constexpr SourceId kHoarder{3};
  behave(kNat, requests(1), 1min);
  Sockets sockets(1);
  for (std::uint64_t id = 0; id < 300; ++id)
    sockets.open(id, address_of(id < 10 ? kHoarder : id < 110 ? kNat : SourceId{id}));
  EXPECT_EQ(sockets.evict(50, false, sources, now), (std::vector<std::uint64_t>{9, 8, 7, 6, 5, 4, 3, 2, 1}));
  EXPECT_EQ(sockets.evict(5, true, sources, now), (std::vector<std::uint64_t>{299, 298, 297, 296, 295}));
  EXPECT_EQ(sockets.count(), 300) << "they count until they have closed";
  EXPECT_EQ(sockets.leaving(), 14);
  for (const std::uint64_t id : {9, 8, 7, 6, 5, 4, 3, 2, 1, 299, 298, 297, 296, 295}) sockets.close(id);
  EXPECT_EQ(sockets.count(), 286);
  EXPECT_EQ(sockets.leaving(), 0);
}

TEST_F(Table, ConnectionsThatCannotBeEvictedAreNeverListedAsLeaving) {
  Sockets sockets(1);
  for (std::uint64_t id = 0; id < 10; ++id) sockets.open(id, address_of(kSource), id < 2);
  EXPECT_EQ(sockets.evict(5, true, sources, now), (std::vector<std::uint64_t>{1, 0}));
  sockets.close_if([](auto) { return true; });
  EXPECT_EQ(sockets.count(), 0) << "a dead shard's leaving connections go too";
}

}  // namespace
}  // namespace seawall::admission
