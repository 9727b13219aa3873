#include "ledger/keys/key_use.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/random.hpp"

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

std::vector<config::KeyScope> scopes_in(const KeyUse& use) {
  std::vector<config::KeyScope> scopes(use.scopes_size());
  std::ranges::transform(use.scopes(), scopes.begin(), config::parse_scope);
  return scopes;
}

std::uint64_t digest_of(const KeyUse& use) {
  return stable_hash(use.SerializeAsString());
}

bool is_same(const KeyUse& one, const KeyUse& other) {
  return one.service() == other.service() && one.SerializeAsString() == other.SerializeAsString();
}

bool is_among(const KeyUse& use, const std::vector<KeyUse>& uses) {
  return std::ranges::any_of(uses, [&](const KeyUse& other) { return is_same(use, other); });
}

bool has_same_clients(const KeyUse& one, const KeyUse& other) {
  return config::overlap(clients_in(one), clients_in(other)) == config::Overlap::certain;
}

bool share_a_scope(const KeyUse& one, const KeyUse& other) {
  return std::ranges::find_first_of(one.scopes(), other.scopes()) != one.scopes().end();
}

bool conflict(const KeyUse& recorded, const KeyUse& use) {
  return recorded.secret() != use.secret() ||
         (has_same_clients(recorded, use) && !share_a_scope(recorded, use));
}

const KeyRecord::Entry* find_conflict(const KeyRecord& record, const KeyUse& use) {
  const auto found = std::ranges::find_if(
      record.entries(), [&](const KeyRecord::Entry& entry) { return conflict(entry.use(), use); });
  return found == record.entries().end() ? nullptr : &*found;
}

std::string describe_hosts(const KeyUse& use) {
  if (!use.hosts().empty()) return fmt::format("{} ({})", use.service(), fmt::join(use.hosts(), " "));
  return fmt::format("{} (the default at {})", use.service(), fmt::join(use.endpoints(), " "));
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
