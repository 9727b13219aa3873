#include "site/return_paths.hpp"

#include <gtest/gtest.h>

#include "flows/segments.hpp"

namespace seawall::site {
namespace {

using filter::Verdict;

constexpr packet::Flow kFlow = {0xc6336407, 0xcb007101, 40000, 443};
constexpr std::uint32_t kClients = 0xfffffff0;
constexpr std::uint32_t kOurs = 5000;
constexpr std::uint8_t kSpeaker = 1;

class WaysBack : public testing::Test {
 protected:
  /// A router is known by the last byte of its MAC address.
  void arrive(std::uint8_t router, std::uint32_t sequence, std::uint32_t acknowledgement,
              Verdict verdict = Verdict::established) {
    const Bytes ip = flows::closed_window_from_client(kFlow, sequence, acknowledgement);
    const std::array<std::uint8_t, 14> header = {2, 0, 0, 0, 0, 99, 2, 0, 0, 0, 0, router, 8, 0};
    paths_.note({ip, kFlow, 0, verdict, header, 1, router == kSpeaker}, Instant(1h));
  }

  int router_of(const Bytes& reply = flows::probe_to_client(kFlow, kOurs, kClients + 100)) {
    const ReturnPaths::Path* path = paths_.note_reply(reply);
    if (path == nullptr) path = paths_.find(kFlow.client, 0);
    return path == nullptr ? kSpeaker : path->header[5];
  }

  ReturnPaths paths_;
};

TEST_F(WaysBack, DoNotFollowASegmentWithAWrongNumber) {
  for (const std::uint8_t own : {kSpeaker, std::uint8_t{2}}) {
    arrive(own, kClients, kOurs, Verdict::handshake);
    for (const std::uint8_t other : {kSpeaker, std::uint8_t{7}}) {
      arrive(other, kClients + (1U << 30), kOurs);
      EXPECT_EQ(router_of(), own);
      arrive(other, kClients, kOurs + (1U << 30));
      EXPECT_EQ(router_of(), own);
    }
  }
  EXPECT_EQ(router_of(), 2);
}

TEST_F(WaysBack, FollowAClientThatMovesFromItsFirstReplyOn) {
  for (const std::uint8_t router : {2, 3, 1, 2}) {
    arrive(router, kClients, kOurs);
    EXPECT_EQ(router_of(), router);
  }
}

TEST_F(WaysBack, TakeAResetToTheSegmentsSenderAndLearnNothingFromIt) {
  arrive(2, kClients, kOurs, Verdict::handshake);
  arrive(7, 1U << 30, 1U << 31);
  EXPECT_EQ(router_of(flows::reset_to_client(kFlow, 1U << 31)), 7);
  EXPECT_EQ(router_of(), 2);
  EXPECT_EQ(paths_.latest(0)->header[5], 2);
}

}  // namespace
}  // namespace seawall::site
