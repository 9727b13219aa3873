#include "ledger/membership/courier.hpp"

#include <gmock/gmock.h>

#include "ledger/membership/seating.hpp"
#include "mesh/capabilities.hpp"
#include "tests/flows/paper_mesh.hpp"
#include "tests/ledger/mesh_shape.hpp"

namespace seawall::ledger {
namespace {

using testing::ElementsAre;

constexpr NodeId kOther{3};

/// Of 30 gateways at rest, with ids and runs as random as real ones.
Roster roster_at_full_size(std::uint64_t version) {
  Random random(1);
  config::MeshConfig file = mesh_of(3, 10);
  for (config::Origin& origin : file.origins) {
    for (config::Gateway& gateway : origin.gateways) gateway.id = {static_cast<std::uint32_t>(random()) | 1};
  }
  Roster roster = roster_of(file);
  const Seating seating{Seats(roster)};
  ByRange<History> histories;
  for (Range range = 0; range < kRangeCount; ++range) {
    Term term{{2}, 2};
    for (const NodeId node : seating.place(range, [](NodeId) { return true; }))
      term.members.push_back({node, Random(node.value)()});
    histories[range] = {{2}, {term}};
  }
  set_histories(roster, histories);
  roster.set_version(version);
  return roster;
}

class RestartingMesh : public flows::PaperMesh {
 public:
  using PaperMesh::PaperMesh;
  void on_lane(SessionHandler handler) override { restart = std::move(handler); }

  SessionHandler restart;
};

class Couriers : public testing::Test {
 protected:
  Couriers() {
    lane.sessions[kOther] = other;
    courier.follow(roster_at_full_size(2));
  }

  /// The kinds of all that goes out for one batch.
  std::vector<Kind> send() {
    post.letters.clear();
    courier.send(kOther, header_for(Kind::batch));
    std::vector<Kind> kinds;
    kinds.reserve(post.letters.size());
    for (const auto& letter : post.letters) kinds.push_back(unwrap(as_text(letter.payload))->kind);
    return kinds;
  }

  std::optional<Roster> hear(std::uint64_t version) {
    return courier.read(other, *unwrap(RosterMessage(roster_at_full_size(version)).for_peer(other)));
  }

  const mesh::Peer other{.id = kOther, .capabilities = mesh::kCapabilities};
  flows::PaperMesh::Post post;
  RestartingMesh lane{post, {.id = {1}}, {}};
  Courier courier{lane};
};

TEST_F(Couriers, SendEachVersionOnceAndFirst) {
  EXPECT_THAT(send(), ElementsAre(Kind::packed_roster, Kind::batch));
  EXPECT_THAT(send(), ElementsAre(Kind::batch));
  courier.follow(roster_at_full_size(4));
  EXPECT_THAT(send(), ElementsAre(Kind::packed_roster, Kind::batch));
}

TEST_F(Couriers, SendAnEarlierReleaseThePlainRoster) {
  lane.sessions[kOther].capabilities &= ~mesh::kUnpacksRosters;
  ASSERT_THAT(send(), ElementsAre(Kind::roster, Kind::batch));
  EXPECT_EQ(as_text(post.letters.front().payload), wrap(Kind::roster, roster_at_full_size(2)));
}

TEST_F(Couriers, SendNoRosterBackUntilTheLaneRestarts) {
  ASSERT_TRUE(courier.follow(hear(4).value()));
  EXPECT_THAT(send(), ElementsAre(Kind::batch));
  lane.restart(other);
  EXPECT_THAT(send(), ElementsAre(Kind::packed_roster, Kind::batch));
}

TEST_F(Couriers, SendTheirRosterToALaneThatShowsAnOlderOne) {
  courier.follow(roster_at_full_size(4));
  EXPECT_FALSE(hear(2));
  EXPECT_THAT(send(), ElementsAre(Kind::packed_roster, Kind::batch));
}

TEST(RosterMessage, IsWholeAndASmallPartOfThePlainOne) {
  const Roster roster = roster_at_full_size(2);
  const RosterMessage message(roster);
  const std::string_view packed = message.for_peer({.capabilities = mesh::kUnpacksRosters});
  EXPECT_LT(packed.size(), message.for_peer({}).size() / 5);
  for (const std::string_view form : {packed, message.for_peer({})}) {
    EXPECT_EQ(read_roster(*unwrap(form), 0).news.value().SerializeAsString(), roster.SerializeAsString());
    EXPECT_EQ(read_roster(*unwrap(form), 2).version, 2);
    EXPECT_FALSE(read_roster(*unwrap(form), 2).news);
  }
  for (size_t size = 1; size < packed.size(); ++size)
    ASSERT_EQ(read_roster(*unwrap(packed.substr(0, size)), 0).version, 0) << size;
}

}  // namespace
}  // namespace seawall::ledger
