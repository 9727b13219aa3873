// Admission in a shard's process. It decides from memory that it shares with the other shards and the
// supervisor. While it is busy the supervisor wakes it each tick, and it replies with a summary.
#pragma once

#include "admission/timed_shard.hpp"
#include "ipc/bulletin.hpp"
#include "ipc/channel.hpp"
#include "ipc/shared_memory.hpp"

namespace seawall::node {
class ShardNode;
}

namespace seawall::admission {

/// Begins each message to the supervisor. An encoded Summary follows, unless the shard has gone idle. A
/// message from the supervisor is the number of a connection to evict, or empty for a tick.
using SummaryHead = Shard::Counters;

class ShardEnd {
 public:
  /// `on_eviction` should close that connection as soon as that loses no request.
  ShardEnd(node::ShardNode& node, std::function<void(std::uint64_t connection)> on_eviction);

  /// Whether a client that has finished its TCP handshake may have a socket.
  bool admit_connection(const IpAddress& client, bool exempt);
  /// Number connections upward.
  void on_opened(std::uint64_t connection, const IpAddress& client);
  void on_closed(std::uint64_t connection);

  /// With the latest allowance. Call it afresh to screen a request or ask for a permit.
  TimedShard& shard() {
    if (!is_busy_) wake();
    return shard_;
  }

 private:
  ShardEnd(node::ShardNode& node, std::function<void(std::uint64_t)> on_eviction,
           std::vector<UniqueFd> memory);

  void wake();
  void receive(const ipc::Message& message);
  std::optional<Summary> take_up_allowance(Instant now);
  void send(const std::optional<Summary>& summary);

  node::ShardNode& node_;
  ShardIndex index_;
  std::function<void(std::uint64_t)> on_eviction_;
  ipc::SharedMemory counts_memory_;
  ipc::SharedMemory sources_memory_;
  ipc::SharedMemory allowance_memory_;
  Counts& counts_;
  ipc::Bulletin allowances_{allowance_memory_.bytes()};
  TimedShard shard_;
  bool is_busy_ = false;
};

}  // namespace seawall::admission
