#include "ledger/live_owners.hpp"

namespace seawall::ledger {

// An offset is the generation and then eight bits of the index. The supervisor's is 0.
constexpr int kIndexBits = 8;
constexpr std::uint64_t kOffsets = std::uint64_t{1} << 32;
static_assert(ipc::kMostShards <= 1U << kIndexBits);

std::uint64_t owner_run(mesh::RunId gateway_run, std::optional<ipc::ShardId> shard) {
  return gateway_run.value + (shard ? std::uint64_t{shard->generation} << kIndexBits | shard->index : 0);
}

Owners LiveOwners::announcement() const {
  Owners owners;
  for (const auto& [id, gateway] : announced_) *owners.add_gateways() = gateway;
  return owners;
}

std::vector<std::pair<mesh::NodeId, mesh::RunId>> LiveOwners::gateways() const {
  std::vector gateways{std::pair(mesh_.self(), mesh_.run())};
  for (const mesh::Peer& peer : mesh_.peers(config::Role::gateway)) gateways.emplace_back(peer.id, peer.run);
  return gateways;
}

const Owners::Gateway* LiveOwners::find(mesh::NodeId id, mesh::RunId run) const {
  const auto found = announced_.find(id);
  return found != announced_.end() && found->second.run() == run.value ? &found->second : nullptr;
}

std::optional<mesh::Address> LiveOwners::locate(std::uint64_t run) const {
  for (const auto& [id, gateway_run] : gateways()) {
    const std::uint64_t offset = run - gateway_run.value;
    if (offset == 0) return id;
    const auto index = static_cast<int>(offset % (1U << kIndexBits));
    if (offset >= kOffsets || std::cmp_greater_equal(index, ipc::kMostShards)) continue;
    const Owners::Gateway* known = find(id, gateway_run);
    if (known != nullptr && index < known->generations_size() &&
        offset >> kIndexBits < known->generations(index))
      return std::nullopt;
    return mesh::Address{id, mesh::packet_lane(index)};
  }
  return std::nullopt;
}

std::vector<std::uint64_t> LiveOwners::runs() const {
  std::vector<std::uint64_t> runs;
  for (const auto& [id, gateway_run] : gateways()) {
    runs.push_back(gateway_run.value);
    const Owners::Gateway* known = find(id, gateway_run);
    if (known == nullptr) continue;
    for (std::uint32_t index = 0; const std::uint32_t generation : known->generations())
      runs.push_back(owner_run(gateway_run, ipc::ShardId{index++, generation}));
  }
  return runs;
}

}  // namespace seawall::ledger
