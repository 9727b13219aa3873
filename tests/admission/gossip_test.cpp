#include "admission/fairness/gossip.hpp"

#include <gtest/gtest.h>

#include "base/bytes.hpp"

namespace seawall::admission {
namespace {

constexpr Activity kServed{.asked = 1, .served = 1};

/// One gateway with many clients, and another that hears its news.
class TwoOfMany : public testing::Test {
 protected:
  static constexpr std::uint64_t kClients = 3000;

  TwoOfMany() {
    for (Histories* one : {&teller, &hearer}) one->sources.count_time(1h, true);
  }

  void ask(std::uint64_t id, const Activity& activity) {
    gossip.add(SourceId{id}, activity);
    teller.sources.record({id}, {activity}, 1, now);
  }

  /// A period in which each client has a request served.
  News pass(size_t others, bool has_room = true) {
    now += 500ms;
    for (Histories* one : {&teller, &hearer}) one->sources.count_time(500ms, has_room);
    for (std::uint64_t id = 1; id <= kClients; ++id) ask(id, kServed);
    News news = gossip.take(teller.sources, others, now).value();
    learn(news, hearer, now);
    return news;
  }

  [[nodiscard]] std::map<std::uint64_t, float> rates_at(const Histories& gateway) const {
    std::map<std::uint64_t, float> rates;
    for (const auto [id, per_s] : gateway.sources.usual_rates(0, SIZE_MAX, now)) rates[id] = per_s;
    return rates;
  }

  Instant now{2h};
  Bytes tellers_memory = Bytes(Histories::bytes_for(1U << 18));
  Bytes hearers_memory = tellers_memory;
  Histories teller{tellers_memory};
  Histories hearer{hearers_memory};
  Gossip gossip;
};

TEST_F(TwoOfMany, InASmallMeshEveryRequestIsToldAtOnce) {
  for (int period = 0; period < 4; ++period) {
    const News news = pass(2);
    ASSERT_EQ(news.sources_size(), kClients);
    for (const News::Activity& told : news.sources()) ASSERT_EQ(told.earlier(), 0);
  }
  EXPECT_EQ(rates_at(hearer), rates_at(teller));
}

TEST_F(TwoOfMany, InALargeMeshFewAreToldButNoHistoryIsLostOrCountedTwice) {
  for (int period = 0; period < 100; ++period) ASSERT_LT(pass(29).sources_size(), kClients / 5);
  const auto heard = rates_at(hearer);
  ASSERT_EQ(heard.size(), kClients);
  for (const auto [id, per_s] : rates_at(teller)) {
    const float untold_per_s = teller.sources.untold({id}) / teller.sources.age_s();
    ASSERT_LT(untold_per_s, per_s / 10);
    ASSERT_NEAR(heard.at(id) + untold_per_s, per_s, per_s / 100);
    ASSERT_EQ(hearer.sources.judge({id}, {}, now).weight, 0) << "what is told late is no burst";
  }
}

TEST_F(TwoOfMany, TheBusyAndTheRefusedAreToldAtOnce) {
  for (int period = 0; period < 20; ++period) pass(29);
  ask(kClients + 1, {.asked = 10, .served = 10});
  ask(kClients + 2, {.asked = 1, .refused = 1});
  ask(kClients + 3, {.served = 1, .rejected = 1});
  const News news = pass(29);
  for (std::uint64_t id = kClients + 1; id <= kClients + 3; ++id)
    EXPECT_EQ(std::ranges::count(news.sources(), id, &News::Activity::id), 1);
}

TEST_F(TwoOfMany, WhatWasServedWithoutRoomEarnsNothingLater) {
  for (int period = 0; period < 20; ++period) pass(29, false);
  const News news = pass(29);
  for (const News::Activity& told : news.sources()) ASSERT_EQ(told.earlier(), 0);
}

}  // namespace
}  // namespace seawall::admission
