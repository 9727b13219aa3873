// Scripted upkeep under steady load, with 55 ms between origins: how long does any key wait?
#include <gtest/gtest.h>

#include "tests/ledger/mesh_shape.hpp"
#include "tests/ledger/simulation/cluster.hpp"

namespace seawall::simulation {
namespace {

using ledger::Verdict;

class Upkeep {
 public:
  Upkeep(int origins, int gateways_each)
      : cluster(ledger::mesh_of(origins, gateways_each, 100'000), random_) {
    for (size_t from = 0; from < cluster.size(); ++from) {
      for (size_t to = 0; to < cluster.size(); ++to)
        cluster.network.set_delay(from, to, from / gateways_each == to / gateways_each ? 200us : 55ms);
    }
    cluster.lost_share = 0;
    cluster.page_bytes = 8000;
    for (size_t node = 0; node < cluster.size(); ++node) cluster.start(node);
    cluster.time.run_for(5s);
    run(3s);
  }

  /// Sends new keys to gateway 0, and returns for how long after the start the last slow or refused one was
  /// due.
  Duration run(Duration span, Duration slow = 1s) {
    const size_t first = keys_;
    for (; keys_ < first + span / kGap; ++keys_) {
      cluster.request(0, std::to_string(keys_));
      cluster.time.run_for(kGap);
    }
    cluster.time.run_for(1s);
    Duration troubled{};
    for (size_t key = first; key < keys_; ++key) {
      const History::OfKey& seen = cluster.history.keys[std::to_string(key)];
      if (seen.verdicts != std::vector{Verdict::proceed} || seen.longest_wait > slow)
        troubled = (key - first + 1) * kGap;
    }
    return troubled;
  }

  /// Retries every key, and counts those that ran and do not get their answer.
  size_t forgotten_answers() {
    for (size_t key = 0; key < keys_; ++key) cluster.request(0, std::to_string(key));
    cluster.time.run_for(8s);
    size_t forgotten = 0;
    for (const auto& [key, seen] : cluster.history.keys) {
      EXPECT_LE(seen.answers.size(), 1) << key;
      forgotten += seen.verdicts.front() == Verdict::proceed && seen.replays != seen.answers ? 1 : 0;
    }
    return forgotten;
  }

 private:
  static constexpr Duration kGap = 10ms;
  Random random_{1};
  size_t keys_ = 0;

 public:
  Cluster cluster;
};

TEST(Upkeep, ReplacingGatewaysInTurnPausesNoKey) {
  for (const auto& [origins, gateways_each] : {std::pair{3, 3}, {3, 1}, {2, 2}, {2, 1}, {1, 4}, {1, 2}}) {
    SCOPED_TRACE(fmt::format("{} x {}", origins, gateways_each));
    Upkeep mesh(origins, gateways_each);
    for (size_t gateway = 1; gateway < mesh.cluster.gateway_count; gateway += gateways_each / 2 + 1) {
      mesh.cluster.set_listed(gateway, false);
      mesh.cluster.kill(gateway);
      EXPECT_EQ(mesh.run(8s), 0s);
      EXPECT_TRUE(mesh.cluster.is_at_rest());
      mesh.cluster.disks[gateway].restore({});
      mesh.cluster.start(gateway);
      mesh.cluster.set_listed(gateway, true);
      EXPECT_EQ(mesh.run(8s), 0s);
      EXPECT_TRUE(mesh.cluster.is_at_rest());
    }
    EXPECT_EQ(mesh.forgotten_answers(), 0);
  }
}

TEST(Upkeep, RetiringAndReinstatingAnOriginPausesNoKey) {
  Upkeep mesh(3, 2);
  for (const bool retired : {true, false}) {
    mesh.cluster.retirements["1"] = retired;
    EXPECT_EQ(mesh.run(5s), 0s);
    EXPECT_TRUE(mesh.cluster.is_at_rest());
  }
  EXPECT_EQ(mesh.forgotten_answers(), 0);
}

TEST(Upkeep, TheLastSeatKeepsEveryAnswer) {
  for (const auto& [origins, gateways_each] : {std::pair{2, 1}, {1, 2}}) {
    Upkeep mesh(origins, gateways_each);
    mesh.cluster.network.set_delay(0, 0, 80ms);  // so that it is not among the first to say yes
    mesh.run(2s);
    mesh.cluster.set_listed(1, false);
    mesh.cluster.kill(1);
    mesh.run(10s);
    EXPECT_TRUE(mesh.cluster.is_at_rest());
    EXPECT_EQ(mesh.forgotten_answers(), 0);
  }
}

TEST(Upkeep, AnAnswerThatComesAfterItsVotersHaveChangedIsKept) {
  Upkeep mesh(3, 2);
  for (const size_t gateway : {1, 3, 5}) mesh.cluster.set_listed(gateway, false);
  mesh.run(3s);
  mesh.cluster.slow_clients_s = 3;
  mesh.run(2s);
  for (const size_t gateway : {1, 3, 5}) mesh.cluster.set_listed(gateway, true);
  mesh.cluster.time.run_for(40s);

  // No one disk has the only copy.
  mesh.cluster.slow_clients_s = 0.001;
  for (const size_t gateway : {2, 3}) mesh.cluster.kill(gateway);
  EXPECT_EQ(mesh.forgotten_answers(), 0);
}

TEST(Upkeep, AVoterCopiesTheAnswersThatTheirOwnerCouldNotSendIt) {
  Upkeep mesh(3, 1);
  mesh.cluster.network.set_cut(0, 2, true);
  mesh.cluster.network.set_cut(2, 0, true);
  mesh.cluster.time.run_for(2s);
  mesh.run(3s);
  mesh.cluster.time.run_for(4s);
  mesh.cluster.network.set_cut(0, 2, false);
  mesh.cluster.network.set_cut(2, 0, false);
  mesh.cluster.kill(1);
  mesh.cluster.time.run_for(3s);
  mesh.cluster.kill(0);
  mesh.cluster.disks[0].restore({});
  mesh.cluster.start(0);
  mesh.cluster.time.run_for(10s);
  EXPECT_EQ(mesh.forgotten_answers(), 0);
}

TEST(Upkeep, ALogWithADamagedKeyMakesNobodyComplete) {
  Upkeep mesh(1, 2);
  mesh.cluster.set_listed(1, false);
  mesh.run(3s);
  mesh.cluster.request(0, "damaged");
  mesh.run(1s);
  mesh.cluster.disks[0].damage(mesh.cluster.hash_of("damaged"));
  mesh.cluster.set_listed(1, true);
  EXPECT_EQ(mesh.run(8s), 0s);
  mesh.cluster.request(1, "damaged");
  EXPECT_EQ(mesh.run(5s), 0s);
  const History::OfKey& seen = mesh.cluster.history.keys["damaged"];
  EXPECT_EQ(seen.verdicts, (std::vector{Verdict::proceed, Verdict::unavailable}));
  EXPECT_FALSE(mesh.cluster.is_at_rest());
}

TEST(Upkeep, TwoVotersWithDamagedKeysCoverForEachOther) {
  Upkeep mesh(3, 1);
  mesh.cluster.kill(2);
  mesh.run(2s);
  mesh.cluster.disks[0].damage(mesh.cluster.hash_of("10"));
  mesh.cluster.disks[1].damage(mesh.cluster.hash_of("20"));
  EXPECT_EQ(mesh.run(2s), 0s);
  EXPECT_EQ(mesh.forgotten_answers(), 0);
}

TEST(Upkeep, AVoterThatHasLostKeysIsRefilledOrRefuses) {
  for (const int origins : {3, 1}) {
    Upkeep mesh(origins, 1);
    mesh.cluster.kill(0);
    mesh.cluster.disks[0].lost_keys = true;
    mesh.cluster.start(0);
    mesh.cluster.time.run_for(10s);
    mesh.cluster.request(0, "new");
    mesh.cluster.time.run_for(4s);
    EXPECT_EQ(mesh.cluster.history.keys["new"].verdicts.at(0),
              origins == 3 ? Verdict::proceed : Verdict::unavailable);
  }
}

enum class Disk { kept, old, empty };

TEST(Upkeep, WithAnOriginDownAGatewayRestartsWithAnyDisk) {
  for (const int gateways_each : {1, 3}) {
    for (const Disk disk : {Disk::kept, Disk::old, Disk::empty}) {
      SCOPED_TRACE(fmt::format("{} gateways, disk {}", gateways_each, static_cast<int>(disk)));
      Upkeep mesh(3, gateways_each);
      const size_t victim = gateways_each;
      const auto old = mesh.cluster.disks[victim].image();
      mesh.run(2s);
      for (int i = 0; i < gateways_each; ++i) mesh.cluster.kill(2 * gateways_each + i);
      EXPECT_EQ(mesh.run(1s), 0s);

      mesh.cluster.kill(victim);
      if (disk != Disk::kept) mesh.cluster.disks[victim].restore(disk == Disk::old ? old : decltype(old)());
      mesh.cluster.time.after(5s, [&] { mesh.cluster.start(victim); });
      // Another gateway at its origin stands in as soon as it is missed.
      EXPECT_LT(mesh.run(10s), gateways_each > 1 ? 1s : 6s);

      for (int i = 0; i < gateways_each; ++i) mesh.cluster.start(2 * gateways_each + i);
      EXPECT_EQ(mesh.run(4s), 0s);
      EXPECT_TRUE(mesh.cluster.is_at_rest());
      EXPECT_EQ(mesh.forgotten_answers(), 0);
    }
  }
}

TEST(Upkeep, AVoterThatComesBackReadsOnlyWhatItMissed) {
  Upkeep mesh(3, 1);
  mesh.run(90s);
  mesh.cluster.kill(2);
  mesh.run(1s);
  const size_t before = mesh.cluster.disks[0].records_read;
  mesh.cluster.start(2);
  mesh.cluster.time.run_for(4s);
  EXPECT_TRUE(mesh.cluster.is_at_rest());
  EXPECT_LT(mesh.cluster.disks[0].records_read - before, mesh.cluster.disks[0].end() / 4);
}

}  // namespace
}  // namespace seawall::simulation
