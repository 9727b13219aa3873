#include "rollout/progress.hpp"

#include <gtest/gtest.h>

#include "tests/flows/paper_mesh.hpp"

namespace seawall::rollout {
namespace {

TEST(Progress, AReleaseWaitsForAStandbyThatHasALease) {
  constexpr NodeId kSite{7};
  constexpr NodeId kStandby = mesh::standby_of(kSite);
  flows::PaperMesh::Post post;
  flows::PaperMesh mesh(post, {.id = {9}, .role = Role::controller}, {});
  for (const NodeId id : {kSite, kStandby}) mesh.sessions[id] = {.id = id, .reachable = true};
  Progress progress;
  Instant now(1h);
  progress.set_members({kSite}, {}, now);
  const auto staged_after = [&](NodeId from, std::uint64_t holds, bool in_service) {
    wire::Ask ask;
    ask.set_holds(holds);
    ask.set_in_service(in_service);
    progress.handle_ask(from, ask, now);
    progress.tick(mesh, {1}, {2}, now += 1s);
    return progress.staged({2}, now).value;
  };
  EXPECT_EQ(staged_after(kSite, 2, true), 2);
  EXPECT_EQ(staged_after(kStandby, 0, false), 2);
  EXPECT_EQ(staged_after(kStandby, 1, true), 1);
  EXPECT_EQ(staged_after(kSite, 2, true), 1);
  mesh.sessions.erase(kStandby);
  EXPECT_EQ(staged_after(kSite, 2, true), 2);
}

}  // namespace
}  // namespace seawall::rollout
