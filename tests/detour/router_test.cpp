#include "detour/router.hpp"

#include <gtest/gtest.h>

#include "tests/flows/paper_mesh.hpp"

namespace seawall::detour {
namespace {

/// Its one peer has two shards, and messages wait until the test confirms them.
class SlowMesh : public flows::PaperMesh {
 public:
  static constexpr mesh::NodeId kHost{3};

  explicit SlowMesh(Post& post) : PaperMesh(post, config::Member(), {1}) {
    sessions[kHost] = {.id = kHost, .role = config::Role::gateway, .reachable = true, .packet_lanes = 2};
  }
  void send_message(mesh::Address to, mesh::Topic /*topic*/, ByteView payload) override {
    backlogs[to.number()] += payload.size();
  }
  [[nodiscard]] size_t backlog_bytes(mesh::Address to, mesh::Topic /*topic*/) const override {
    return backlogs[to.number()];
  }

  mutable std::map<std::uint64_t, size_t> backlogs;
};

class Routers : public testing::Test {
 protected:
  void send_and_wait() {
    wire::Parcel parcel;
    parcel.set_peer(first);
    parcel.set_for_host(true);
    parcel.set_frames("a request");
    router.send(parcel);
    router.tick(now += 250ms);
  }

  flows::PaperMesh::Post post;
  SlowMesh mesh{post};
  int breaks = 0;
  Router router{mesh, 0, [this](const wire::Parcel& parcel) { breaks += parcel.broken() ? 1 : 0; }};
  std::uint64_t first = router.reach(SlowMesh::kHost).value().address;
  Instant now = Instant(1h);
};

TEST_F(Routers, PassOverAFrozenShardAndThenGiveUpOnItsPipes) {
  for (int i = 0; i < 3; ++i) send_and_wait();
  EXPECT_NE(router.reach(SlowMesh::kHost).value().address, first);
  EXPECT_EQ(breaks, 0);
  for (int i = 0; i < 4; ++i) send_and_wait();
  EXPECT_EQ(breaks, 1);

  mesh.backlogs[first] = 0;
  EXPECT_EQ(router.reach(SlowMesh::kHost).value().address, first);
}

TEST_F(Routers, DoNotHoldTheirOwnPauseAgainstAShard) {
  send_and_wait();
  router.tick(now += 1s);
  EXPECT_EQ(breaks, 0);
  router.tick(now += 900ms);
  EXPECT_EQ(breaks, 0);
  for (int i = 0; i < 3; ++i) send_and_wait();
  EXPECT_EQ(breaks, 1);
}

TEST_F(Routers, KeepToAShardThatAcknowledgesLessThanItIsSent) {
  for (int i = 0; i < 20; ++i) {
    send_and_wait();
    --mesh.backlogs[first];
  }
  EXPECT_EQ(router.reach(SlowMesh::kHost).value().address, first);
  EXPECT_EQ(breaks, 0);
}

}  // namespace
}  // namespace seawall::detour
