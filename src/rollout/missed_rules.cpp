#include "rollout/missed_rules.hpp"

#include "base/error.hpp"
#include "rollout/wire.pb.h"

namespace seawall::rollout {

void RuleRelay::offer(mesh::Mesh& mesh, const mesh::Peer& gateway, Version holds, const RuleText& released) {
  if (holds >= released.version || !gateway.reachable || sent_[gateway.id] == released.version ||
      mesh.backlog_bytes(gateway.id, mesh::Topic::rules) > 0)
    return;
  sent_[gateway.id] = released.version;
  wire::ReleasedRules message;
  message.set_version(released.version.value);
  message.set_text(*released.text);
  mesh.send_message(gateway.id, mesh::Topic::rules, as_bytes(encode(message)));
}

void RuleRelay::offer(mesh::Mesh& mesh, NodeId gateway, Version holds, std::uint64_t digest,
                      const Partners& partners) {
  if (holds >= partners.version() || digest == partners.digest() ||
      sent_partners_[gateway] == partners.version() || mesh.backlog_bytes(gateway, mesh::Topic::abuse) > 0)
    return;
  sent_partners_[gateway] = partners.version();
  mesh.send_message(gateway, mesh::Topic::abuse, as_bytes(partners.message()));
}

void RuleRelay::handle_session(NodeId peer) {
  sent_.erase(peer);
  sent_partners_.erase(peer);
}

void MissedRules::handle_message(NodeId site, ByteView payload) try {
  const auto message = decode<wire::ReleasedRules>(payload);
  if (!message) return;
  Records records = from_text(message->text());
  copies_[site] = {{message->version()}, digest_of(records), std::move(records)};
} catch (const InputError&) {
  copies_.erase(site);
}

std::optional<MissedRules::Records> MissedRules::tighten(Records own,
                                                         const std::map<NodeId, Version>& sites) const {
  std::map<std::uint64_t, size_t> votes;
  const Copy* best = nullptr;
  for (const auto& [site, copy] : copies_) {
    if (!sites.contains(site) || copy.version < sites.at(site)) continue;
    ++votes[copy.digest];
    if (best == nullptr || votes[copy.digest] > votes[best->digest]) best = &copy;
  }
  if (best == nullptr) return std::nullopt;
  const auto lacks = [](const Records& records, const rules::Record& record) {
    return std::ranges::find(records, record) == records.end();
  };
  std::erase_if(own, [&](const rules::Record& record) {
    return record.rule.action == rules::Action::allow && lacks(best->records, record);
  });
  for (const rules::Record& record : best->records) {
    if (record.rule.action != rules::Action::allow && lacks(own, record)) own.push_back(record);
  }
  return own;
}

}  // namespace seawall::rollout
