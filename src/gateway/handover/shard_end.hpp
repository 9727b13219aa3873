// How a shard's connections come from a predecessor, and go to a successor. And how the shard winds down if
// its supervisor dies.
#pragma once

#include "flows/shard_end.hpp"
#include "gateway/handover/handover.pb.h"
#include "gateway/shard/shard.hpp"

namespace seawall::gateway::handover {

class ShardEnd {
 public:
  /// Waits for the connections that the shard inherits.
  ShardEnd(node::ShardNode& node, Shard& shard, flows::ShardEnd& tunnel);

 private:
  enum class Aim : std::uint8_t { serve, report_noted, report, park, exit };

  void resume(Connection state, UniqueFd application);
  void obey(const ipc::Message& message);
  void settle_and(Aim aim);
  void tick(Instant now);
  [[nodiscard]] bool is_settled();
  void report();
  [[noreturn]] void park();
  void reply(const Reply& reply, const std::vector<int>& descriptors = {});

  node::ShardNode& node_;
  Shard& shard_;
  flows::ShardEnd& tunnel_;
  proxy::Server::CanPark can_park_ = [this](std::uint64_t flow) { return tunnel_.can_park({flow}); };
  Aim aim_ = Aim::serve;
  Instant ordered_;
  Instant settled_ = Instant::max();  // first, on the way to its exit
  std::uint32_t attempt_ = 0;
  std::string reported_;
  Timer timer_;
};

}  // namespace seawall::gateway::handover
