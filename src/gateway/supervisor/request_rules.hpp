// A supervisor's part in request rules. It hands them to the shards, tells the other gateways what has been
// used of each limit, and reports the counts.
#pragma once

#include "gateway/request_rules.pb.h"
#include "gateway/rule_meters.hpp"
#include "ipc/shard_pool.hpp"
#include "ipc/shared_memory.hpp"
#include "node/node.hpp"
#include "rollout/gateway_end.hpp"
#include "rules/record.hpp"

namespace seawall::gateway {

class RequestRules {
 public:
  RequestRules(node::Node& node, rollout::GatewayEnd& log, ipc::ShardPool& shards);

 private:
  /// Returns whether the rules changed.
  bool follow_log();
  void brief(size_t shard);
  void tell_spending();
  void hear_spending(ByteView message);
  [[nodiscard]] http::Json status() const;
  void collect(node::Metrics& metrics) const;

  mesh::Mesh& mesh_;
  const rollout::GatewayEnd& log_;
  ipc::ShardPool& shards_;
  ipc::SharedMemory memory_{sizeof(RuleMeters), ipc::SharedMemory::Access::write};
  RuleMeters& meters_;
  std::vector<rules::Record> records_;
  wire::RequestRules rules_;
  Ticker ticker_;
};

}  // namespace seawall::gateway
