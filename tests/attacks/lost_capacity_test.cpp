#include "attacks/lost_capacity.hpp"

#include <gtest/gtest.h>

namespace seawall::attacks {
namespace {

class LostCapacityTest : public testing::Test {
 protected:
  /// The last of so many seconds, in which the gateways take all that they refuse for one account's bots.
  Sample play(int seconds, double answered, double refused) {
    Sample sample;
    for (int i = 0; i < seconds; ++i) {
      sample = {};
      sample.services["pay"].requests[static_cast<size_t>(Served::answered)] = answered;
      sample.services["pay"].requests[static_cast<size_t>(Served::bot)] = refused;
      sample.bots.vectors["requests"] = refused;
      sample.requests = {.all = {answered + refused, 0.7, refused},
                         .traits = {{{answered + refused, 0, refused}, "credential", "610da60f1203f54a"}}};
      capacity.excuse(sample);
    }
    return sample;
  }

  LostCapacity capacity;
};

TEST_F(LostCapacityTest, CustomersWhoRetryAfterABadDeployAreNoBots) {
  for (const double answered : {0, 3}) {
    play(20, 25, 0);
    play(1, 15, 10);
    const Sample sample = play(600, answered, 75);
    EXPECT_FALSE(sample.shows(Kind::bots));
    EXPECT_EQ(sample.all_services()[Served::refused], 75);
    EXPECT_FALSE(sample.requests.rule());
  }
}

TEST_F(LostCapacityTest, NorAreThoseOfAServiceThatHasNeverAnswered) {
  EXPECT_FALSE(play(10, 0, 75).shows(Kind::bots));
}

TEST_F(LostCapacityTest, BotsThatFillTheCapAreReportedEvenOnceTheOriginFails) {
  play(20, 25, 0);
  EXPECT_TRUE(play(1, 30, 75).requests.rule());
  EXPECT_TRUE(play(5, 30, 75).shows(Kind::bots));
  EXPECT_TRUE(play(5, 0, 105).shows(Kind::bots));
}

TEST_F(LostCapacityTest, SoAreThoseThatComeInAnOutageAndOutnumberAnyRetries) {
  play(20, 25, 0);
  EXPECT_FALSE(play(10, 0, 75).shows(Kind::bots));
  EXPECT_TRUE(play(1, 0, 500).shows(Kind::bots));
}

}  // namespace
}  // namespace seawall::attacks
