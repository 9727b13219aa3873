#include "admission/cap/reservations.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace seawall::admission {
namespace {

constexpr std::uint32_t kCap = 121;

config::MeshConfig file_with(const std::vector<std::uint32_t>& gateways) {
  config::MeshConfig config;
  config.origins.push_back({.name = "ams", .cap_rps = kCap});
  for (const std::uint32_t id : gateways) config.origins[0].gateways.push_back({{.id = {id}}, "ams"});
  return config;
}

/// Gateways that never hear each other, and one site, each with a file of its own.
struct Edit {
  struct Gateway {
    Allotment allotment;
    Share share;
    bool frozen = false;
  };

  void load(std::uint32_t id, const config::MeshConfig& file) {
    Gateway& gateway = gateways.try_emplace(id, Allotment({id}, file)).first->second;
    gateway.allotment.reconfigure(file);
    gateway.share.set_home(home_share(file.origins[0], {id}), now);
  }

  void run_for(Duration span) {
    for (const Instant end = now + span; now < end; now += 250ms) {
      for (auto& [id, gateway] : gateways) {
        if (gateway.frozen) continue;
        if (site_file.find_gateway({id}) != nullptr)
          gateway.allotment.handle({99}, site.handle({id}, gateway.allotment.reservation(), site_file, now),
                                   now);
        gateway.allotment.review(now);
        gateway.share.set_ceiling(gateway.allotment.permits());
        gateway.share.advance(now);
      }
      most = std::max(most, total());
    }
  }

  /// Of the gateways that can get clients.
  [[nodiscard]] std::uint32_t total() const {
    std::uint32_t sum = 0;
    for (const auto& [id, gateway] : gateways)
      sum += site_file.find_gateway({id}) != nullptr ? gateway.share.home() : 0;
    return sum;
  }

  std::map<std::uint32_t, Gateway> gateways;
  ReservationBook site;
  config::MeshConfig site_file;
  Instant now{1h};
  std::uint32_t most = 0;
};

Edit running(const std::vector<std::uint32_t>& gateways) {
  Edit edit{.site_file = file_with(gateways)};
  for (const std::uint32_t id : gateways) edit.load(id, edit.site_file);
  edit.run_for(3s);
  return edit;
}

TEST(Reservations, AnAddedGatewayWaitsForASiblingThatIsFrozenWithTheOldFile) {
  Edit edit = running({1, 2});
  edit.gateways.at(1).frozen = true;
  edit.site_file = file_with({1, 2, 3});
  edit.load(3, edit.site_file);
  edit.run_for(60s);
  EXPECT_EQ(edit.gateways.at(3).share.home(), 0);
  EXPECT_TRUE(edit.gateways.at(3).allotment.is_disputed());
  EXPECT_EQ(edit.total(), kCap);
}

TEST(Reservations, AReplacementWaitsWhileAnySiteStillFeedsTheOldGateway) {
  Edit lagging = running({1});
  Edit ahead = running({1});
  ahead.site_file = file_with({2});
  ahead.gateways.clear();
  ahead.load(2, ahead.site_file);
  const auto run_for = [&](int seconds) {
    for (int second = 0; second < seconds; ++second) {
      lagging.run_for(1s);
      ahead.run_for(1s);
      ahead.site.handle(lagging.site.hearsay(lagging.site_file, lagging.now), ahead.site_file, ahead.now);
      lagging.site.handle(ahead.site.hearsay(ahead.site_file, ahead.now), lagging.site_file, lagging.now);
      ASSERT_LE(lagging.total() + ahead.total(), kCap);
    }
  };
  run_for(60);
  EXPECT_EQ(lagging.total(), kCap);
  lagging.site_file = ahead.site_file;
  run_for(20);
  EXPECT_EQ(ahead.total(), kCap);
}

TEST(Reservations, AnAddedGatewayWaitsThoughItsOriginWasRenamedToo) {
  Edit edit = running({1});
  edit.site_file = file_with({1, 2});
  config::Origin& origin = edit.site_file.origins[0];
  origin.name = origin.gateways[0].origin = origin.gateways[1].origin = "renamed";
  edit.load(2, edit.site_file);
  edit.run_for(30s);
  edit.load(1, edit.site_file);
  edit.run_for(10s);
  EXPECT_EQ(edit.most, kCap);
  EXPECT_EQ(edit.total(), kCap);
}

TEST(Reservations, ARestartNeedsNoWordFromADeadSibling) {
  Edit edit = running({1, 2});
  edit.gateways.clear();
  edit.load(1, edit.site_file);
  edit.run_for(3s);
  EXPECT_EQ(edit.total(), kCap / 2);
}

TEST(Reservations, NoOrderOfReloadsAndRestartsPassesTheCapAndEachEndsWithAllOfIt) {
  const std::vector<std::vector<std::uint32_t>> rosters{{1},       {1, 2}, {2, 1},      {1, 3},
                                                        {1, 2, 3}, {3, 4}, {1, 2, 3, 4}};
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    Random random(seed);
    Edit edit = running(rosters[random.below(rosters.size())]);
    config::MeshConfig file;
    for (int step = 0; step < 20; ++step) {
      if (step % 5 == 0) file = file_with(rosters[random.below(rosters.size())]);
      const auto id = static_cast<std::uint32_t>(random.below(5));
      if (id == 0) edit.site_file = file;
      if (file.find_gateway({id}) != nullptr) {
        if (random.chance(0.3)) edit.gateways.erase(id);
        edit.load(id, file);
      }
      edit.run_for(from_seconds(random.exponential(2)) + 1ms);
    }
    edit.site_file = file;
    for (const config::Gateway* gateway : file.gateways()) edit.load(gateway->id.value, file);
    edit.run_for(kReservationMemory + 3s);
    ASSERT_LE(edit.most, kCap) << seed;
    ASSERT_EQ(edit.total(), kCap) << seed;
  }
}

}  // namespace
}  // namespace seawall::admission
