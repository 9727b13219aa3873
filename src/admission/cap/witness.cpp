#include "admission/cap/witness.hpp"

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
  if (bequest_of(silent, terms) == 0) return 0;
  Entry& entry = entries_.at(silent);
  if (now - entry.heard < kLeaseCools) return 0;
  entry.granted = now;
  return entry.renewal.bequest();
}

std::uint32_t Witness::bequest_of(NodeId gateway, std::uint64_t terms) const {
  const auto found = entries_.find(gateway);
  return found != entries_.end() && found->second.renewal.terms() == terms ? found->second.renewal.bequest()
                                                                           : 0;
}

void Witness::reconfigure(const config::MeshConfig& config) {
  nodes_ = config.members().size();
  for (auto& [id, entry] : entries_) {
    if (config.find_gateway(id) == nullptr) entry.renewal.clear_bequest();
  }
}

std::vector<Witness::Will> Witness::wills() const {
  std::vector<Will> wills;
  for (const auto& [id, entry] : entries_) {
    if (entry.renewal.bequest() > 0) wills.push_back({id, entry.renewal.bequest(), entry.renewal.terms()});
  }
  return wills;
}

void Witness::recall(const Will& will) {
  Entry& entry = entries_[will.gateway] = {.heard = started_};
  entry.renewal.set_terms(will.terms);
  entry.renewal.set_bequest(will.bequest);
}

void Witness::bequeath(Succession& succession) const {
  succession.set_witness_since_ns(started_.time_since_epoch().count());
  for (const auto& [id, entry] : entries_) {
    Succession::Testator& testator = (*succession.mutable_testators())[id.value];
    testator.set_run(entry.run);
    *testator.mutable_renewal() = entry.renewal;
    testator.set_heard_ns(entry.heard.time_since_epoch().count());
    testator.set_granted_ns(entry.granted.time_since_epoch().count());
  }
}

void Witness::succeed(const Succession& succession) {
  started_ = Instant(Duration(succession.witness_since_ns()));
  for (const auto& [id, testator] : succession.testators()) {
    entries_[{id}] = {testator.run(), testator.renewal(), Instant(Duration(testator.heard_ns())),
                      Instant(Duration(testator.granted_ns()))};
  }
}

}  // namespace seawall::admission
