// A shard's process: its tunnel, and the Shard that serves the tunnel's clients.
#include <spdlog/spdlog.h>

#include "base/landlock.hpp"
#include "flows/shard_end.hpp"
#include "gateway/gateway.hpp"
#include "gateway/shard/client_transport.hpp"
#include "gateway/shard/shard.hpp"
#include "proxy/descriptor_budget.hpp"

namespace seawall::gateway {

void run_shard() {
  node::ShardNode node;
  std::optional<flows::ShardEnd> tunnel;
  Shard shard(node, [&](std::uint64_t flow) { tunnel->release({flow}); });
  // Before the tunnel starts its thread.
  if (!forbid_reading(node.directories().config) && node.id() == ipc::ShardId{0, 1})
    spdlog::warn("this kernel has no Landlock, so nothing keeps the shards from reading this node's key");
  const auto admit = [&](const flows::Caller& caller) {
    return shard.admit(caller.client.address, caller.service);
  };
  const auto accept = [&](flows::Connection connection) {
    shard.accept(connection.id.value, connection.caller.client, connection.caller.service,
                 std::make_unique<ClientTransport>(shard.poller(), std::move(connection.tcp)));
  };
  UniqueFd spent_cookies = std::move(node.channel().await(ipc::Subject::flows).descriptors.at(0));
  tunnel.emplace(node.loop(), node.mesh(), node.config(), std::move(spent_cookies),
                 proxy::DescriptorBudget::of_this_process().client_sockets,
                 flows::ShardEnd::Handlers{admit, accept});
  node.run();
}

}  // namespace seawall::gateway
