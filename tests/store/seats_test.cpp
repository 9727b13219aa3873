#include "store/seats.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace seawall::store {
namespace {

/// Five controllers, in the order of their ids, that all serve.
class SeatsTest : public testing::Test {
 protected:
  SeatsTest() {
    std::vector<std::string> names = {"a", "b", "c", "d", "e"};
    std::ranges::sort(names, {}, [](const std::string& name) { return config::node_id(name); });
    for (const std::string& name : names) {
      members.push_back({{members.size()}, name});
      all.push_back({config::node_id(name), Phase::serving});
    }
  }

  bool may_join(size_t index) { return make_room(all[index].controller, members, all).has_value(); }

  std::vector<EtcdMember> members;
  std::vector<Standing> all;
};

TEST_F(SeatsTest, TwoThatRestartTogetherGiveUpTheirVotesInTurn) {
  all[3].phase = all[4].phase = Phase::waiting;
  EXPECT_TRUE(may_join(3));
  EXPECT_FALSE(may_join(4));
  members[3].is_learner = true;
  all[3].phase = Phase::joining;
  EXPECT_FALSE(may_join(4));
  members[3].is_learner = false;
  all[3].phase = Phase::serving;
  EXPECT_TRUE(may_join(4));
}

TEST_F(SeatsTest, TheAbsentGetSeatsOnceThoseThatAreUpCanCarryThem) {
  all[3].phase = all[4].phase = Phase::absent;
  members.resize(3);
  EXPECT_FALSE(has_enough_voters(members, all.size()));
  EXPECT_EQ(next_to_seat(members, all), all[3].controller);
  all[2].phase = Phase::waiting;
  EXPECT_FALSE(next_to_seat(members, all));
}

TEST_F(SeatsTest, OneThatWaitsItsTurnGetsASeatOnlyWhileVotersAreTooFew) {
  all[3].phase = all[4].phase = Phase::waiting;
  members.pop_back();
  EXPECT_FALSE(next_to_seat(members, all));
  members.pop_back();
  EXPECT_EQ(next_to_seat(members, all), all[3].controller);
}

TEST_F(SeatsTest, OnlyTheRetiredAndAbsentLearnersAreRemoved) {
  all[3].phase = Phase::absent;
  EXPECT_FALSE(next_to_remove(members, all));
  all.pop_back();
  EXPECT_EQ(next_to_remove(members, all), members[4].id);
  members[3].is_learner = true;
  EXPECT_EQ(next_to_remove(members, all), members[3].id);
}

}  // namespace
}  // namespace seawall::store
