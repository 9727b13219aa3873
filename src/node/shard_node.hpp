// What a Node is to a daemon, for a shard's process: an event loop, the config, a lane of the mesh, and the
// channel to its supervisor. It has no API and no certificate.
#pragma once

#include "ipc/shard_pool.hpp"
#include "node/node.hpp"

namespace seawall::mesh {
class UdpLane;
}

namespace seawall::node {

class ShardNode {
 public:
  /// Waits for the config.
  explicit ShardNode(UniqueFd channel = UniqueFd(STDIN_FILENO));
  ~ShardNode();

  Loop& loop() { return *loop_; }
  ipc::Channel& channel() { return *channel_; }
  mesh::Mesh& mesh();

  [[nodiscard]] ipc::ShardId id() const { return id_; }
  [[nodiscard]] size_t shard_count() const { return shard_count_; }
  [[nodiscard]] config::NodeId gateway() const { return gateway_; }
  [[nodiscard]] mesh::RunId gateway_run() const { return gateway_run_; }
  [[nodiscard]] const Directories& directories() const { return directories_; }
  /// A reload replaces the content, so keep no pointers into it.
  [[nodiscard]] const config::MeshConfig& config() const { return config_; }
  void on_reload(std::function<void()> handler) { reload_handlers_.push_back(std::move(handler)); }

  /// Gives up this thread's capabilities for good, and runs the loop until the supervisor has gone.
  void run(Duration turn = kShortTurn);

 private:
  void configure(const ipc::Message& message);

  std::unique_ptr<Loop> loop_;
  std::unique_ptr<ipc::Channel> channel_;
  std::unique_ptr<mesh::UdpLane> lane_;
  ipc::ShardId id_;
  size_t shard_count_ = 0;
  config::NodeId gateway_;
  mesh::RunId gateway_run_;
  Directories directories_;
  config::MeshConfig config_;
  std::vector<std::function<void()>> reload_handlers_;
};

/// The supervisor's half. Build it before any other part that talks to shards, so that the config goes first.
class ShardConfigurer {
 public:
  ShardConfigurer(Node& node, ipc::ShardPool& shards);
};

}  // namespace seawall::node
