#include "ledger/keys/moved_hosts.hpp"

namespace seawall::ledger {

MovedHosts::MovedHosts(const KeyRecord& record, const KeyUse& use, const config::KeyScope& scope) {
  const config::Clients own = clients_in(use);
  for (const KeyRecord::Entry& entry : record.entries()) {
    config::Clients clients = clients_in(entry.use());
    if (overlap(clients, own) != config::Overlap::by_default || share_a_scope(entry.use(), use)) continue;
    sources_.push_back(
        {std::move(clients), config::derive_scope(entry.use().scopes(0), scope), entry.unused_s() == 0});
  }
}

std::optional<std::vector<Scope>> MovedHosts::scopes_of(const KeyedRequest& request) const {
  std::vector<Scope> scopes;
  for (const auto& [clients, scope, is_in_use] : sources_) {
    if (!clients.gets(config::host_in(request.host))) continue;
    if (!scope) return std::nullopt;
    scopes.push_back({scope->service, scope->has_accounts() ? request.account : "", is_in_use});
    for (const Scope& shared : request.shared_scopes) {
      if (scope->has_subject && shared.service == request.service)
        scopes.push_back({scope->service, shared.account, is_in_use && shared.always_claims});
    }
  }
  return scopes;
}

}  // namespace seawall::ledger
