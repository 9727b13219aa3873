#include "admission/witness.hpp"

namespace seawall::admission {

Testimony Witness::handle(NodeId from, std::uint64_t run, const Renewal& renewal, Instant now) {
  Entry& entry = entries_[from];
  Testimony testimony;
  if (std::exchange(entry.run, run) == run) {
    if (renewal.sent_at_ns() <= entry.renewal.sent_at_ns()) return {};
    testimony.set_previous_sent_at_ns(entry.renewal.sent_at_ns());
    testimony.set_since_previous_ns((now - entry.heard).count());
  }
  entry.renewal = renewal;
  entry.heard = now;

  testimony.set_sent_at_ns(renewal.sent_at_ns());
  testimony.set_renewed(now - std::max(started_, entry.granted) >= kGrantCools);
  testimony.set_nodes(nodes_);
  for (const std::uint32_t silent : renewal.silent()) {
    if (const std::uint32_t permits = grant({silent}, renewal.terms(), now))
      (*testimony.mutable_grants())[silent] = permits;
  }
  return testimony;
}

std::uint32_t Witness::grant(NodeId silent, std::uint64_t terms, Instant now) {
  const auto found = entries_.find(silent);
  if (found == entries_.end()) return 0;
  Entry& entry = found->second;
  if (entry.renewal.terms() != terms || entry.renewal.bequest() == 0 || now - entry.heard < kLeaseCools)
    return 0;
  entry.granted = now;
  return entry.renewal.bequest();
}

void Witness::reconfigure(const config::MeshConfig& config) {
  nodes_ = config.members().size();
  for (auto& [id, entry] : entries_) {
    if (config.find_gateway(id) == nullptr) entry.renewal.clear_bequest();
  }
}

}  // namespace seawall::admission
