#include "proxy/io/poller.hpp"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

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
  for (int i = 0; i < 200; ++i) poller.rank_last(clients.emplace_back(poller, heard).fd.get());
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

}  // namespace
}  // namespace seawall::proxy
