// A supervisor's part in request rules. It hands them to the shards, and reports the counts.
#pragma once

#include "gateway/request_rules.pb.h"
#include "gateway/supervisor/limit_sharing.hpp"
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
  [[nodiscard]] http::Json status() const;
  void collect(node::Metrics& metrics) const;

  const rollout::GatewayEnd& log_;
  ipc::ShardPool& shards_;
  ipc::SharedMemory memory_{sizeof(RuleMeters), ipc::SharedMemory::Access::write};
  RuleMeters& meters_;
  LimitSharing sharing_;
  std::vector<rules::Record> records_;
  std::optional<std::vector<rules::Record>> interim_;
  wire::RequestRules rules_;
  Ticker ticker_;
};

}  // namespace seawall::gateway
