#include <gmock/gmock.h>

#include "tests/ledger/mesh_shape.hpp"

namespace seawall::ledger {
namespace {

using testing::HasSubstr;

/// A mesh, and a file from which gateways have been deleted. Those are down, and the rest are voting.
struct Deletion {
  Deletion(int origins, int gateways_each, const std::set<std::uint32_t>& deleted)
      : file(mesh_of(origins, gateways_each)), roster(roster_of(file)) {
    for (config::Origin& origin : file.origins)
      std::erase_if(origin.gateways, [&](const auto& gateway) { return deleted.contains(gateway.id.value); });
    std::erase_if(file.origins, [](const auto& origin) { return origin.gateways.empty(); });
  }

  /// Takes steps for as long as they are allowed, and says what stopped them.
  std::string follow() {
    const auto health_of = [this](NodeId id) -> std::optional<Health> {
      if (file.find_member(id) == nullptr) return std::nullopt;
      Health health;
      health.set_settled(true);
      health.set_voting(id != restarted);
      return health;
    };
    while (const auto next = step_toward(roster, roster_of(file))) {
      if (std::string obstacle = obstacle_to(roster, *next, health_of); !obstacle.empty()) return obstacle;
      roster = *next;
      steps.emplace_back(roster);
    }
    return {};
  }

  config::MeshConfig file;
  Roster roster;
  std::optional<NodeId> restarted;
  std::vector<Layout> steps;
};

TEST(Roster, ADeletedOriginIsRetiredOnceTheOthersVote) {
  Deletion deletion(3, 1, {2});
  deletion.restarted = NodeId{1};
  EXPECT_THAT(deletion.follow(), HasSubstr("g1 is not voting"));
  deletion.restarted.reset();
  EXPECT_EQ(deletion.follow(), "");
  EXPECT_EQ(deletion.roster.origins_size(), 2);
}

TEST(Roster, AMajorityOfAKeysVotersCannotLeaveTogether) {
  EXPECT_THAT(Deletion(3, 1, {1, 2}).follow(), HasSubstr("known only to g1 and g2"));
  EXPECT_THAT(Deletion(3, 2, {1, 3}).follow(), HasSubstr("known only to g1 and g3"));
  EXPECT_EQ(Deletion(3, 2, {1, 2}).follow(), "");
}

TEST(Roster, ControllersThatLoseTheirSeatAreReadBeforeTheyGo) {
  for (Deletion deletion : {Deletion(2, 1, {1}), Deletion(1, 2, {1})}) {
    EXPECT_EQ(deletion.follow(), "");
    ASSERT_EQ(deletion.steps.size(), 2);
    EXPECT_EQ(deletion.steps[0].members(), (std::set<NodeId>{{0}, {2}}));
    EXPECT_EQ(deletion.steps[1].members(), (std::set<NodeId>{{0}}));
  }
}

}  // namespace
}  // namespace seawall::ledger
