// A shard's process: its tunnel, and the Shard that serves the tunnel's clients.
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <cstdlib>

#include "base/landlock.hpp"
#include "flows/shard_end.hpp"
#include "gateway/gateway.hpp"
#include "gateway/handover/shard_end.hpp"
#include "gateway/shard/client_transport.hpp"
#include "gateway/shard/shard.hpp"
#include "ledger/claim/owner.hpp"
#include "proxy/descriptor_budget.hpp"

namespace seawall::gateway {
namespace {

/// A new connection's packets wait about as long for the directory anyway.
constexpr Duration kHandshakePeriod = 2500us;

/// A request touches dozens of objects that have not been used for seconds, each on a page of its own.
/// tcmalloc keeps a freed block and cuts later ones from it, so they inherit the advice. Only what is used
/// takes memory.
void put_heap_on_huge_pages() {
  constexpr size_t kHugePageBytes = size_t{2} << 20;
  constexpr size_t kHeapBytes = size_t{512} << 20;
  void* heap = std::aligned_alloc(kHugePageBytes, kHeapBytes);
  madvise(heap, kHeapBytes, MADV_HUGEPAGE);
  std::free(heap);
}

/// Each turn begins with cold caches, so longer ones cost a request less. In a large mesh they add little to
/// its wait for the ledger's next batch (journal/decisions/mesh/turns-in-a-large-mesh.md).
Duration turn_of(const node::ShardNode& node) {
  const Duration flush = ledger::flush_period(node.shard_count() * node.config().gateways().size());
  return std::clamp(flush / 3, kShortTurn, 3 * kShortTurn);
}

}  // namespace

void run_shard() {
  put_heap_on_huge_pages();
  node::ShardNode node;
  std::optional<flows::ShardEnd> tunnel;
  Shard shard(node, [&](std::uint64_t flow) { tunnel->release({flow}); });
  Batcher handshakes(node.loop(), kHandshakePeriod, [&] { shard.poller().release_handshakes(); });
  shard.poller().on_handshake = [&] { handshakes.request(); };
  // Before the tunnel starts its thread.
  if (!forbid_reading(node.directories().config) && node.id() == ipc::ShardId{0, 1})
    spdlog::warn("this kernel has no Landlock, so nothing keeps the shards from reading this node's key");
  const auto admit = [&](const flows::Caller& caller) {
    return shard.admit(caller.client.address, caller.service);
  };
  const auto accept = [&](flows::Connection connection) {
    shard.accept(
        connection.id.value, connection.caller.client, connection.caller.service,
        std::make_unique<ClientTransport>(shard.intake(), std::move(connection.tcp), connection.caller.site));
  };
  UniqueFd spent_cookies = std::move(node.channel().await(ipc::Subject::flows).descriptors.at(0));
  tunnel.emplace(node.loop(), node.mesh(), node.config(), std::move(spent_cookies),
                 proxy::DescriptorBudget::of_this_process().client_sockets,
                 flows::ShardEnd::Handlers{admit, accept, std::bind_front(&Shard::spare, &shard)});
  handover::ShardEnd handover(node, shard, *tunnel);
  node.run(turn_of(node));
}

}  // namespace seawall::gateway
