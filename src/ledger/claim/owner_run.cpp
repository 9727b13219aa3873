#include "ledger/claim/owner_run.hpp"

#include "mesh/run_id.hpp"

namespace seawall::ledger {

// The number is the generation, and then the index.
constexpr int kIndexBits = 8;
static_assert(ipc::kMostShards <= 1U << kIndexBits);
/// Without a bound, each earlier run of the gateway would pass for a shard that has yet to be heard of.
constexpr std::uint64_t kMaxUnheardStarts = 1024;

std::uint64_t owner_run(mesh::NodeId gateway, mesh::RunId gateway_run, std::optional<ipc::ShardId> shard) {
  if (!shard) return gateway_run.value;
  const std::uint64_t number = std::uint64_t{shard->generation} << kIndexBits | shard->index;
  return mesh::make_run(gateway, gateway_run.value + (number << mesh::kRunMarkBits)).value;
}

std::optional<OwnerPlace> find_owner(std::uint64_t run, mesh::NodeId gateway, mesh::RunId gateway_run,
                                     std::span<const std::uint32_t> generations) {
  if (run == gateway_run.value) return OwnerPlace{mesh::kMainLane};
  const std::uint64_t first = gateway_run.value >> mesh::kRunMarkBits << mesh::kRunMarkBits;
  const std::uint64_t number = (run - first) >> mesh::kRunMarkBits;
  const size_t index = number % (1U << kIndexBits);
  const std::uint64_t generation = number >> kIndexBits;
  const std::uint64_t latest = index < generations.size() ? generations[index] : 0;
  if (index >= ipc::kMostShards || generation > latest + kMaxUnheardStarts ||
      !mesh::is_run_of(gateway, {run}))
    return std::nullopt;
  return OwnerPlace{mesh::packet_lane(index), generation < latest};
}

}  // namespace seawall::ledger
