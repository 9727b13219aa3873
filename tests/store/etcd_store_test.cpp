// Three controllers in this process, each with a real etcd that talks to the others through the mesh,
// and gateways as their witnesses.
#include "store/etcd_store.hpp"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include <future>

#include "http/client.hpp"
#include "store/checksums.hpp"
#include "store/gateway_end.hpp"
#include "store/sockets.hpp"
#include "tests/support/loopback_mesh.hpp"

namespace seawall::store {
namespace {

namespace fs = std::filesystem;

class EtcdStoreTest : public testing::Test {
 protected:
  struct Controller {
    Controller(const node::Directories& folders, Force force)
        : node(config::Role::controller, folders), store(node, force) {}
    node::Node node;
    EtcdStore store;
  };

  struct Gateway {
    explicit Gateway(const node::Directories& folders) : node(config::Role::gateway, folders) {}
    node::Node node;
    GatewayEnd witness{node};
  };

  explicit EtcdStoreTest(int controllers = 3)
      : mesh({.origins = 3, .controllers = controllers}), count(controllers) {}

  void SetUp() override {
    for (int index = 0; index < count; ++index) start(index);
    const http::Request found{
        .method = "POST", .path = kFoundingPath, .body = R"({"new_mesh": true})", .may_write = true};
    ASSERT_TRUE(run_until([&] {
      running[0]->node.api().dispatch(found, [](const http::Response&) {});
      return running[0]->store.epoch() != Epoch{};
    }));
    ASSERT_TRUE(all_serve());
  }

  static std::string name_of(int index) { return "controller-" + std::to_string(index); }
  node::Directories folders(int index) { return mesh.directories(name_of(index)); }
  Path socket_of(int index) {
    return folders(index).runtime / "etcd" / socket_name(name_of(index), Door::client);
  }
  Extent extent_of(int index) {
    const node::Node node(config::Role::controller, folders(index));
    return Disk(folders(index).state, node.authority()).extent();
  }
  void start(int index, Force force = Force::no) {
    running[index] = std::make_unique<Controller>(folders(index), force);
  }

  void restart_gateways() {
    gateways.clear();
    for (const char* name : {"gateway-0", "gateway-1", "gateway-2"})
      gateways.push_back(std::make_unique<Gateway>(mesh.directories(name)));
  }

  bool run_until(const std::function<bool()>& done, Duration limit = 90s) {
    std::vector<node::Node*> nodes;
    for (const auto& [index, controller] : running) {
      if (index != frozen) nodes.push_back(&controller->node);
    }
    for (const auto& gateway : gateways) nodes.push_back(&gateway->node);
    return test::run_until(nodes, done, limit);
  }

  /// For a call to etcd that needs the members to talk meanwhile.
  template <class Call>
  std::invoke_result_t<Call> call(Call blocking) {
    auto result = std::async(std::launch::async, blocking);
    run_until([&] { return result.wait_for(0s) == std::future_status::ready; });
    return result.get();
  }

  int leader() {
    for (const auto& [index, controller] : running) {
      if (index != frozen && controller->store.term()) return index;
    }
    return -1;
  }

  bool all_serve() {
    return run_until([&] {
      return leader() >= 0 && std::ranges::all_of(running, [](const auto& one) {
               return one.second->store.leader().has_value();
             });
    });
  }

  bool write_at(int index, Term term, Write write) {
    std::optional<bool> committed;
    running.at(index)->store.write(term, std::move(write), [&](bool result) { committed = result; });
    return run_until([&] { return committed.has_value(); }) && *committed;
  }

  /// A write may meet an election, so it is tried until one commits.
  void put(const std::string& key, const std::string& value) {
    for (int attempt = 0; attempt < 10; ++attempt) {
      ASSERT_TRUE(run_until([&] { return leader() >= 0; }));
      if (write_at(leader(), *running.at(leader())->store.term(), {.puts = {{key, value}}})) return;
    }
    FAIL() << "no write committed";
  }

  std::string get(int index, const std::string& prefix) {
    std::optional<std::string> values;
    running.at(index)->store.read(prefix, [&](const auto& entries) {
      values = entries ? "" : "no quorum";
      for (const Entry& entry : entries.value_or(std::vector<Entry>{})) *values += entry.value;
    });
    run_until([&] { return values.has_value(); });
    return values.value_or("no answer");
  }

  /// Rewrites one key, several writes at a time.
  void churn(int writes, size_t bytes) {
    constexpr int kAtOnce = 10;
    for (int committed = 0; committed < writes;) {
      ASSERT_TRUE(run_until([&] { return leader() >= 0; }));
      EtcdStore& store = running.at(leader())->store;
      int answered = 0;
      for (int i = 0; i < kAtOnce; ++i) {
        store.write(*store.term(), {.puts = {{"/churn", std::string(bytes, 'x')}}}, [&](bool result) {
          committed += result ? 1 : 0;
          ++answered;
        });
      }
      ASSERT_TRUE(run_until([&] { return answered == kAtOnce; }));
    }
  }

  double metric(int index, const std::string& name) {
    const std::string label = "\n" + name + " ";
    const std::string text =
        http::Client(socket_of(index)).send({.method = "GET", .path = "/metrics"}, 10s).body;
    return std::stod(text.substr(text.find(label) + label.size()));
  }
  double heap_bytes(int index) { return metric(index, "go_memstats_heap_alloc_bytes"); }

  test::LoopbackMesh mesh;
  int count;
  std::vector<std::unique_ptr<Gateway>> gateways;
  std::map<int, std::unique_ptr<Controller>> running;
  int frozen = -1;
};

TEST_F(EtcdStoreTest, WritesApplyWholeAndReadsSeeThemEverywhere) {
  const std::string binary(3 << 20, '\xff');
  for (const char* key : {"/a/1", "/a/2", "/a/3", "/a/4", "/b"}) put(key, key + 1);
  ASSERT_TRUE(write_at(leader(), *running.at(leader())->store.term(),
                       {.puts = {{"/a/5", binary}}, .erases = {"/a/1"}, .range_erases = {{"/a/2", "/a/4"}}}));
  for (const int index : {0, 1, 2}) EXPECT_TRUE(get(index, "/a/") == "a/4" + binary);
}

TEST_F(EtcdStoreTest, AReadShowsEachKindOfDamage) {
  for (const char* key : {"/changed/1", "/gone/1", "/whole/1"}) put(key, "value");
  const int damaged = leader();
  const EtcdClient etcd(socket_of(damaged));
  const Write damage{.puts = {{"/changed/1", "valud"}, {"/added/1", ""}}, .erases = {"/gone/1"}};
  ASSERT_TRUE(call([&] { return etcd.write_if({"/none", ""}, damage); }));
  for (const char* prefix : {"/changed/", "/gone/", "/added/", ""})
    EXPECT_TRUE(call([&] { return read_checked(etcd, prefix); }).damaged_key) << prefix;
  EXPECT_EQ(get(damaged, "/whole/"), "value");
  EXPECT_EQ(get(damaged, "/changed/"), "no quorum");
  EXPECT_TRUE(exists(folders(damaged).state / "etcd.replaced"));
}

TEST_F(EtcdStoreTest, AReadShowsAKeyThatHasGoneWithItsChecksum) {
  put("/gone/1", "value");
  const EtcdClient etcd(socket_of(leader()));
  ASSERT_TRUE(call([&] { return etcd.write_if({"/none", ""}, with_checksums({.erases = {"/gone/1"}})); }));
  EXPECT_TRUE(call([&] { return read_checked(etcd, ""); }).damaged_key);

  const Entry term = call([&] { return etcd.read(kTermKey); }).at(0);
  EXPECT_FALSE(call([&] { return begin_term(etcd, Format::digest, term, term); }));
  ASSERT_TRUE(call([&] { return etcd.write_if(term, with_checksums({.erases = {kTermKey}})); }));
  EXPECT_TRUE(call([&] { return read_checked(etcd, ""); }).damaged_key);
}

TEST_F(EtcdStoreTest, AStoreWithChecksumsAloneGetsADigest) {
  put("/k/1", "old");
  const EtcdClient etcd(socket_of(leader()));
  const Entry term = call([&] { return etcd.read(kTermKey); }).at(0);
  const Write undigested{.puts = {{kTermKey, std::to_string(std::stoull(term.value) + 1)}, {"/k/2", "er"}},
                         .range_erases = {{kDigestFolder, end_of(kDigestFolder)}}};
  ASSERT_TRUE(call([&] { return etcd.write_if(term, with_checksums(undigested)); }));
  const Reading before = call([&] { return read_checked(etcd, ""); });
  EXPECT_TRUE(before.format == Format::checksums && !before.damaged_key);

  put("/k/3", "!");
  EXPECT_EQ(get(leader(), "/k/"), "older!");
  const Reading after = call([&] { return read_checked(etcd, ""); });
  EXPECT_TRUE(after.format == Format::digest && !after.damaged_key);
}

TEST_F(EtcdStoreTest, AReadCommitsAnEntryInTheLogAndChangesNothing) {
  const int reader = leader();
  const EtcdClient etcd(socket_of(reader));
  const MemberStatus before = etcd.status();
  for (int i = 0; i < 10; ++i) ASSERT_EQ(get(reader, "/k"), "");
  EXPECT_GE(etcd.status().committed.index, before.committed.index + 10);
  EXPECT_EQ(etcd.status().revision, before.revision);
}

TEST_F(EtcdStoreTest, WhatALeaderWroteWithoutChecksumsIsNoDamage) {
  for (const char* key : {"/k/1", "/k/2"}) put(key, "old");
  const EtcdClient etcd(socket_of(leader()));
  const Entry term = call([&] { return etcd.read(kTermKey); }).at(0);
  const Write unsummed{.puts = {{kTermKey, std::to_string(std::stoull(term.value) + 1)}, {"/k/1", "new"}},
                       .erases = {"/k/2"}};
  const int reader = leader();
  ASSERT_TRUE(call([&] { return etcd.write_if(term, unsummed); }));
  EXPECT_EQ(get(reader, "/k/"), "new");

  put("/k/3", "er");
  EXPECT_EQ(get(reader, "/k/"), "newer");
  const Reading whole = call([&] { return read_checked(etcd, ""); });
  EXPECT_TRUE(whole.format == Format::digest && !whole.damaged_key);
}

TEST_F(EtcdStoreTest, AFrozenLeaderIsReplacedAndFenced) {
  restart_gateways();
  frozen = leader();
  const Term old_term = *running.at(frozen)->store.term();
  put("/k", "new");
  EXPECT_GT(running.at(leader())->store.term(), old_term);
  const int woken = std::exchange(frozen, -1);
  EXPECT_FALSE(write_at(woken, old_term, {.puts = {{"/k", "stale"}}}));
  ASSERT_TRUE(all_serve());
  EXPECT_EQ(get(woken, "/k"), "new");
}

TEST_F(EtcdStoreTest, EachControllerInTurnRejoinsWithAnEmptyDisk) {
  put("/k", "kept");
  for (const int index : {0, 1, 2}) {
    running.erase(index);
    fs::remove_all(folders(index).state);
    start(index);
    ASSERT_TRUE(all_serve());
  }
  EXPECT_EQ(get(0, "/k"), "kept");
}

TEST_F(EtcdStoreTest, ARestartedLeaderDoesNotWaitOnItsDeadSelf) {
  const int restarted = leader();
  const EtcdClient witness(socket_of((restarted + 1) % 3));
  const MemberId old_id = EtcdClient(socket_of(restarted)).status().id;
  running.erase(restarted);
  start(restarted);
  ASSERT_TRUE(run_until([&] { return leader() >= 0; }));
  const auto is_replaced = [&] {
    return std::ranges::count(witness.members(), old_id, &EtcdMember::id) == 0;
  };
  EXPECT_TRUE(run_until(is_replaced, 5s));
  EXPECT_TRUE(all_serve());
}

TEST_F(EtcdStoreTest, MemoryHoldsOnlyRecentWritesAndAMemberThatMissedMoreCatchesUp) {
  restart_gateways();
  constexpr int kWrites = 2000;
  constexpr size_t kBytes = 40'000;
  const int writer = leader();
  frozen = (writer + 1) % 3;
  const double before = heap_bytes(writer);
  churn(kWrites, kBytes);
  put("/k", "missed");
  EXPECT_LT(heap_bytes((writer + 2) % 3) - before, 0.75 * kWrites * kBytes);

  const int laggard = std::exchange(frozen, -1);
  std::string seen;
  for (int attempt = 0; attempt < 10 && seen != "missed" && all_serve(); ++attempt) seen = get(laggard, "/k");
  EXPECT_EQ(seen, "missed");
}

TEST_F(EtcdStoreTest, AnOldDiskAndALaggardCannotOutvoteTheOnlyCopyOfAWrite) {
  const int writer = leader();
  const int laggard = (writer + 1) % 3;
  const int holder = (writer + 2) % 3;
  const Path disk = folders(writer).state;
  fs::copy(disk, disk.string() + ".old", fs::copy_options::recursive);
  running.erase(laggard);
  restart_gateways();
  put("/k", "committed");
  running.clear();
  gateways.clear();
  fs::remove_all(disk);
  fs::rename(disk.string() + ".old", disk);

  start(writer);
  start(laggard);
  EXPECT_FALSE(run_until([&] { return leader() >= 0; }, 5s));
  start(holder);
  ASSERT_TRUE(all_serve());
  EXPECT_EQ(get(writer, "/k"), "committed");
}

TEST_F(EtcdStoreTest, AnOperatorCanForceOneDiskAndTheOthersFollow) {
  put("/k", "kept");
  const int survivor = leader();
  running.clear();
  start(survivor, Force::yes);
  ASSERT_TRUE(all_serve());
  EXPECT_EQ(get(survivor, "/k"), "kept");
  const int other = (survivor + 1) % 3;
  start(other);
  ASSERT_TRUE(all_serve());
  EXPECT_EQ(get(other, "/k"), "kept");
}

TEST_F(EtcdStoreTest, ALearnerThatDiedDoesNotKeepOthersOut) {
  put("/k", "kept");
  const int survivor = leader();
  running.clear();
  start(survivor, Force::yes);
  ASSERT_TRUE(all_serve());
  const EtcdClient etcd(socket_of(survivor));
  ASSERT_EQ(etcd.add_learner(name_of((survivor + 1) % 3)).size(), 2);

  start((survivor + 2) % 3);
  ASSERT_TRUE(all_serve());
  EXPECT_EQ(get((survivor + 2) % 3, "/k"), "kept");
}

TEST_F(EtcdStoreTest, TheQuotasAlarmClearsByItself) {
  const http::Json alarm{{"action", "ACTIVATE"},
                         {"alarm", "NOSPACE"},
                         {"memberID", std::to_string(EtcdClient(socket_of(0)).status().id.value)}};
  auto raised = std::async(std::launch::async, [&] {
    return http::Client(socket_of(0))
        .send({.method = "POST", .path = "/v3/maintenance/alarm", .body = alarm.dump()}, 30s);
  });
  ASSERT_TRUE(run_until([&] { return raised.wait_for(0s) == std::future_status::ready; }));
  ASSERT_EQ(raised.get().status, 200);
  put("/k", "written");
  EXPECT_EQ(get(leader(), "/k"), "written");
  for (const int index : {0, 1, 2})
    EXPECT_EQ(metric(index, "etcd_disk_backend_defrag_duration_seconds_count"), 0);
}

TEST_F(EtcdStoreTest, AWebProxyInTheEnvironmentIsIgnored) {
  running.clear();
  ::setenv("http_proxy", "http://127.0.0.1:1", 1);
  const absl::Cleanup unset = [] { ::unsetenv("http_proxy"); };
  for (const int index : {0, 1, 2}) start(index);
  ASSERT_TRUE(all_serve());
}

TEST_F(EtcdStoreTest, AForcedStoreOutranksTheLongerLogsThatItReplaced) {
  const int survivor = leader();
  running.erase(survivor);
  restart_gateways();
  churn(50, 10);
  put("/k", "abandoned");
  running.clear();
  gateways.clear();
  start(survivor, Force::yes);
  put("/k", "forced");
  running.clear();
  for (const int index : {0, 1, 2}) start(index);
  ASSERT_TRUE(all_serve());
  EXPECT_EQ(get(survivor, "/k"), "forced");
}

class WitnessedStoreTest : public EtcdStoreTest {
 protected:
  using EtcdStoreTest::EtcdStoreTest;

  void SetUp() override {
    restart_gateways();
    EtcdStoreTest::SetUp();
    writer = leader();
    laggard = (writer + 1) % 3;
    holder = (writer + 2) % 3;
  }

  bool is_outdated(int index) { return running.at(index)->node.status()["store"]["state"] == "outdated"; }

  int writer = 0;
  int laggard = 0;
  int holder = 0;
};

TEST_F(WitnessedStoreTest, AMajorityResumesAfterEverythingRestartsAndTheMissingOneRejoinsLater) {
  running.erase(laggard);
  put("/a", "1");
  running.clear();
  restart_gateways();
  gateways.pop_back();
  start(laggard);
  start(holder);
  ASSERT_TRUE(all_serve());
  put("/b", "2");

  running.clear();
  start(laggard);
  start(holder);
  ASSERT_TRUE(all_serve());
  start(writer);
  ASSERT_TRUE(all_serve());
  EXPECT_EQ(get(writer, "/a") + get(writer, "/b"), "12");
}

TEST_F(WitnessedStoreTest, AnOldDiskAndALaggardWaitForTheOnlyCopyOfAWrite) {
  const Path disk = folders(writer).state;
  fs::copy(disk, disk.string() + ".old", fs::copy_options::recursive);
  running.erase(laggard);
  put("/k", "committed");
  running.clear();
  restart_gateways();
  fs::remove_all(disk);
  fs::rename(disk.string() + ".old", disk);

  start(writer);
  start(laggard);
  ASSERT_TRUE(run_until([&] { return is_outdated(writer) && is_outdated(laggard); }));
  start(holder);
  ASSERT_TRUE(all_serve());
  EXPECT_EQ(get(writer, "/k"), "committed");
}

TEST_F(WitnessedStoreTest, ALeaderThatWasOnlyFrozenIsFencedAndRejoins) {
  put("/a", "1");
  frozen = writer;
  const Term old_term = *running.at(frozen)->store.term();
  for (const int index : {laggard, holder}) running.erase(index);
  for (const int index : {laggard, holder}) start(index);
  put("/b", "2");
  EXPECT_EQ(EtcdClient(socket_of(leader())).members().size(), 2);

  frozen = -1;
  EXPECT_FALSE(write_at(writer, old_term, {.puts = {{"/b", "stale"}}}));
  ASSERT_TRUE(run_until([&] { return !running.at(writer)->store.leader(); }));
  ASSERT_TRUE(all_serve());
  EXPECT_EQ(get(writer, "/a") + get(writer, "/b"), "12");
}

TEST_F(WitnessedStoreTest, WithOneDownASecondMayRestartAtOnce) {
  running.erase(laggard);
  put("/a", "1");
  running.erase(holder);
  start(holder);
  ASSERT_TRUE(run_until([&] { return leader() < 0; }));
  put("/b", "2");
  EXPECT_EQ(get(leader(), "/a") + get(leader(), "/b"), "12");
}

TEST_F(WitnessedStoreTest, AControllerThatWasLeftOutStillMakesAMajority) {
  running.clear();
  start(writer);
  start(holder);
  put("/k", "kept");
  running.erase(holder);
  ASSERT_TRUE(run_until([&] { return leader() < 0; }));
  start(laggard);
  ASSERT_TRUE(all_serve());
  EXPECT_EQ(get(laggard, "/k"), "kept");
}

TEST_F(WitnessedStoreTest, AControllerThatIsCopyingTheStoreKeepsTheWritesThatItHad) {
  running.erase(holder);
  start(holder);
  ASSERT_TRUE(run_until([&] { return exists(folders(holder).state / "etcd.former"); }));
  running.clear();
  EXPECT_NE(extent_of(holder), Extent{});
}

TEST_F(WitnessedStoreTest, IfTheLongestLogDoesNotStartAnotherDoes) {
  put("/k", "kept");
  for (const int index : {0, 1, 2}) ASSERT_EQ(get(index, "/k"), "kept");
  running.clear();
  const int longest = std::ranges::max(
      {0, 1, 2}, {}, [&](int index) { return std::pair(extent_of(index), config::node_id(name_of(index))); });
  write_file(folders(longest).state / "etcd/member/snap/db", std::string(1 << 16, 'x'));
  for (const int index : {0, 1, 2}) start(index);
  ASSERT_TRUE(all_serve());
  EXPECT_EQ(get(longest, "/k"), "kept");
}

class FiveControllersTest : public WitnessedStoreTest {
 protected:
  FiveControllersTest() : WitnessedStoreTest(5) {}
};

TEST_F(FiveControllersTest, TwoOfThreeThatResumedAreNoQuorumAndAnyThreeResume) {
  running.clear();
  for (const int index : {0, 1, 2}) start(index);
  put("/k", "kept");
  ASSERT_TRUE(all_serve());
  running.erase((leader() + 1) % 3);
  ASSERT_TRUE(run_until([&] { return leader() < 0; }));
  running.erase(running.begin());
  for (const int index : {3, 4}) start(index);
  ASSERT_TRUE(all_serve());
  EXPECT_EQ(get(4, "/k"), "kept");
}

}  // namespace
}  // namespace seawall::store
