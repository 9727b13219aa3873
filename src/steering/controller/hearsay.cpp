#include "steering/controller/hearsay.hpp"

namespace seawall::steering {
namespace {

constexpr Duration kTimeToMeet = 2s;
/// In rounds. Gateways may be later than we to miss a machine that has died, or sooner to meet one that
/// starts.
constexpr std::uint64_t kDisagreement = 2;

}  // namespace

bool Hearsay::reaches(config::NodeId node) const {
  const mesh::Peer* peer = mesh_.find_peer(node);
  return peer != nullptr && peer->reachable;
}

void Hearsay::tick(bool is_leading, Instant now) {
  std::erase_if(reached_since_, [this](const auto& entry) { return !reaches(entry.first); });
  for (const config::Gateway* gateway : config_.gateways()) {
    if (reaches(gateway->id)) reached_since_.try_emplace(gateway->id, now);
  }
  round_ += std::exchange(is_answered_, false) ? 1 : 0;
  std::erase_if(heard_of_, [&](const auto& entry) {
    return !is_leading || reaches(entry.first) || round_ - entry.second.last > kDisagreement;
  });
  if (!is_leading ||
      std::ranges::all_of(config_.machines(), [this](const auto* machine) { return reaches(machine->id); }))
    return;
  for (const auto& [gateway, since] : reached_since_) mesh_.send_datagram(gateway, mesh::Topic::siblings, {});
}

void Hearsay::on_answer(const wire::Reach& reach) {
  is_answered_ = true;
  for (const std::uint32_t id : reach.machines()) {
    if (config_.find_machine({id}) != nullptr && !reaches({id}))
      heard_of_.try_emplace({id}, Span{round_}).first->second.last = round_;
  }
}

bool Hearsay::is_running(config::NodeId gateway, Instant now) const {
  const auto since = reached_since_.find(gateway);
  return since != reached_since_.end() && now - since->second >= kTimeToMeet && reaches(gateway);
}

bool Hearsay::is_deaf(config::NodeId machine) const {
  const auto span = heard_of_.find(machine);
  return span != heard_of_.end() && span->second.last - span->second.first >= kDisagreement &&
         !reaches(machine);
}

}  // namespace seawall::steering
