#include "store/etcd_command.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "store/sockets.hpp"
#include "store/store.hpp"

namespace seawall::store {
namespace {

constexpr const char* kSettingsFile = "settings.json";

// etcd holds the end of its log in memory for members that lag, and trims it after every so many writes. A
// member that lags further gets a copy of the database. The default of 5,000 is 250 MB of a busy rule feed.
constexpr int kWritesKept = 400;
constexpr int kWritesBetweenTrims = 100;

nlohmann::json settings_for(const EtcdLaunch& launch) {
  std::vector<std::string> peers;
  peers.reserve(launch.cluster.size());
  for (const std::string& name : launch.cluster) peers.push_back(name + "=" + socket_url(name, Door::peer));
  return {
      {"name", launch.self},
      {"data-dir", launch.data.string()},
      {"listen-peer-urls", socket_url(launch.self, Door::peer)},
      {"initial-advertise-peer-urls", socket_url(launch.self, Door::peer)},
      {"listen-client-urls", socket_url(launch.self, Door::client)},
      {"advertise-client-urls", socket_url(launch.self, Door::client)},
      {"enable-grpc-gateway", true},
      {"initial-cluster", fmt::format("{}", fmt::join(peers, ","))},
      {"initial-cluster-token", launch.mesh},
      {"initial-cluster-state", launch.start == Start::joining ? "existing" : "new"},
      {"force-new-cluster", launch.start == Start::alone},
      {"heartbeat-interval", 100},
      // A commit to the database holds up every read. The log has already made the writes durable.
      {"backend-batch-interval", Duration(10s).count()},
      {"election-timeout", 1500},  // Five round trips of the longest path on Earth.
      {"pre-vote", true},
      // It would refuse a learner, which has no vote, until every voter has been up for 5 s.
      {"strict-reconfig-check", false},
      {"snapshot-count", kWritesBetweenTrims},
      // One setting, as 3.4 and as later versions name it. Each ignores the other name.
      {"SnapshotCatchUpEntries", kWritesKept},
      {"experimental-snapshot-catch-up-entries", kWritesKept},
      {"max-txn-ops", 2048},  // A Write, its checksums, and a part of the digest.
      {"max-request-bytes", kMaxWriteBytes + (1 << 20)},
      // No quota. Only defragmenting would get a file back under it, which can damage a member before 3.4.38.
      {"quota-backend-bytes", -1},
      {"logger", "zap"},
      {"log-level", "error"},
  };
}

}  // namespace

Command prepare_etcd(const EtcdLaunch& launch) {
  // A file, because 3.4 has no flag for the writes that it keeps.
  write_file(launch.sockets / kSettingsFile, settings_for(launch).dump(2));
  // Go would keep as much garbage as live data. etcd would take a web proxy's address from the environment,
  // even for a Unix socket.
  return {.arguments = {"etcd", "--config-file", kSettingsFile},
          .environment = {"NOTIFY_SOCKET=", "GOMAXPROCS=4", "GOGC=30", "NO_PROXY=*"},
          .before_exec = [folder = launch.sockets] { std::ignore = ::chdir(folder.c_str()); }};
}

}  // namespace seawall::store
