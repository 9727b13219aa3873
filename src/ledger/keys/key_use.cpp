#include "ledger/keys/key_use.hpp"

#include <fmt/ranges.h>

#include <algorithm>

namespace seawall::ledger {

config::Clients clients_in(const KeyUse& use) {
  return {.service = use.service(),
          .endpoints = {use.endpoints().begin(), use.endpoints().end()},
          .hosts = {use.hosts().begin(), use.hosts().end()},
          .others_hosts = {use.others_hosts().begin(), use.others_hosts().end()}};
}

void set_clients(KeyUse& use, const config::Clients& clients) {
  use.set_service(clients.service);
  use.mutable_endpoints()->Assign(clients.endpoints.begin(), clients.endpoints.end());
  use.mutable_hosts()->Assign(clients.hosts.begin(), clients.hosts.end());
  use.mutable_others_hosts()->Assign(clients.others_hosts.begin(), clients.others_hosts.end());
}

bool has_same_clients(const KeyUse& one, const KeyUse& other) {
  return config::overlap(clients_in(one), clients_in(other)) == config::Overlap::certain;
}

bool share_a_scope(const KeyUse& one, const KeyUse& other) {
  return std::ranges::find_first_of(one.scopes(), other.scopes()) != one.scopes().end();
}

const KeyRecord::Entry* find_conflict(const KeyRecord& record, const KeyUse& use) {
  const auto found = std::ranges::find_if(record.entries(), [&](const KeyRecord::Entry& entry) {
    const KeyUse& other = entry.use();
    return other.secret() != use.secret() || (has_same_clients(other, use) && !share_a_scope(other, use));
  });
  return found == record.entries().end() ? nullptr : &*found;
}

std::string describe_conflict(const KeyUse& recorded, const KeyUse& use) {
  if (recorded.secret() != use.secret())
    return "its ledger.key is not the one that the ledger's keys are stored with. Put that one back, and "
           "restart it. If those keys are only a trial's, which nobody will retry, run `seawall ledger "
           "force-keys`";
  return fmt::format(
      "it stores the keys of {} under ({}), and the ledger may still hold some under ({}) alone. Say so in "
      "the service's former_ lines, and keep them for a retention after the last gateway has reloaded",
      use.service(), fmt::join(use.scopes(), ") and ("), fmt::join(recorded.scopes(), ") and ("));
}

}  // namespace seawall::ledger
