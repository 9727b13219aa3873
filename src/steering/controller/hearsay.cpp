#include "steering/controller/hearsay.hpp"

namespace seawall::steering {
namespace {

/// In rounds. Gateways may be later than we to miss a machine that has died, or sooner to meet one that
/// starts.
constexpr std::uint64_t kDisagreement = 2;

}  // namespace

bool Hearsay::reaches(config::NodeId node) const {
  const mesh::Peer* peer = mesh_.find_peer(node);
  return peer != nullptr && peer->reachable;
}

void Hearsay::tick(bool is_leading) {
  std::erase_if(known_to_, [&](const auto& entry) { return !is_leading || !reaches(entry.first); });
  round_ += std::exchange(is_answered_, false) ? 1 : 0;
  std::erase_if(heard_of_, [&](const auto& entry) {
    return !is_leading || reaches(entry.first) || round_ - entry.second.last > kDisagreement;
  });
  if (!is_leading) return;
  for (const config::Gateway* gateway : config_.gateways()) {
    if (reaches(gateway->id)) mesh_.send_datagram(gateway->id, mesh::Topic::siblings, {});
  }
}

void Hearsay::on_answer(config::NodeId gateway, const wire::Reach& reach) {
  is_answered_ = true;
  std::set<std::uint32_t>& known = known_to_[gateway];
  known.clear();
  known.insert(reach.machines().begin(), reach.machines().end());
  known.insert(reach.unreached().begin(), reach.unreached().end());
  for (const std::uint32_t id : reach.machines()) {
    if (config_.find_machine({id}) != nullptr && !reaches({id}))
      heard_of_.try_emplace({id}, Span{round_}).first->second.last = round_;
  }
}

bool Hearsay::refuses(config::NodeId gateway, config::NodeId machine) const {
  const auto known = known_to_.find(gateway);
  return known != known_to_.end() && !known->second.contains(machine.value) && reaches(gateway);
}

bool Hearsay::is_deaf(config::NodeId machine) const {
  const auto span = heard_of_.find(machine);
  return span != heard_of_.end() && span->second.last - span->second.first >= kDisagreement &&
         !reaches(machine);
}

}  // namespace seawall::steering
