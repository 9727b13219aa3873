#include "ledger/claim/live_owners.hpp"

namespace seawall::ledger {

std::optional<mesh::Address> LiveOwners::locate(std::uint64_t run) const {
  for (const Briefing::Gateway& gateway : gateways_) {
    const mesh::NodeId id = config::node_id(gateway.name());
    const std::span generations(gateway.generations().data(), gateway.generations().size());
    if (const auto place = find_owner(run, id, {gateway.run()}, generations))
      return place->has_ended ? std::nullopt : std::optional(mesh::Address(id, place->lane));
  }
  for (const mesh::Peer& peer : mesh_.peers(config::Role::gateway)) {
    if (const auto place = find_owner(run, peer.id, peer.run, {})) return mesh::Address(peer.id, place->lane);
  }
  return std::nullopt;
}

std::vector<std::uint64_t> LiveOwners::runs() const {
  std::vector<std::uint64_t> runs;
  for (const Briefing::Gateway& gateway : gateways_) {
    runs.push_back(gateway.run());
    for (std::uint32_t index = 0; const std::uint32_t generation : gateway.generations())
      runs.push_back(
          owner_run(config::node_id(gateway.name()), {gateway.run()}, ipc::ShardId{index++, generation}));
  }
  return runs;
}

std::string LiveOwners::name_of(mesh::NodeId id) const {
  for (const Briefing::Gateway& gateway : gateways_) {
    if (config::node_id(gateway.name()) == id) return gateway.name();
  }
  return {};
}

}  // namespace seawall::ledger
