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
  return one.service() == other.service() && one.hosts_size() == other.hosts_size() &&
         one.others_hosts_size() == other.others_hosts_size() &&
         one.SerializeAsString() == other.SerializeAsString();
}

bool is_among(const KeyUse& use, const std::vector<KeyUse>& uses) {
  return std::ranges::any_of(uses, [&](const KeyUse& other) { return is_same(use, other); });
}

bool share_a_scope(const KeyUse& one, const KeyUse& other) {
  return std::ranges::find_first_of(one.scopes(), other.scopes()) != one.scopes().end();
}

std::vector<ParsedUse> parse_uses(const KeyRecord& record) {
  std::vector<ParsedUse> uses;
  uses.reserve(record.entries_size());
  for (const KeyRecord::Entry& entry : record.entries()) uses.emplace_back(entry.use(), entry.unused_s());
  return uses;
}

Uses pointers_to(const std::vector<ParsedUse>& uses) {
  Uses pointers;
  pointers.reserve(uses.size());
  for (const ParsedUse& use : uses) pointers.push_back(&use);
  return pointers;
}

bool is_among(const ParsedUse& use, const Uses& uses) {
  return std::ranges::count(uses, use.digest, &ParsedUse::digest) > 0;
}

bool has_same_clients(const ParsedUse& one, const ParsedUse& other) {
  // A default service and one that lists hosts overlap only by default, which takes long to find out.
  if (one.clients.is_default() != other.clients.is_default()) return one.use.service() == other.use.service();
  return config::overlap(one.clients, other.clients) == config::Overlap::certain;
}

bool conflict(const ParsedUse& recorded, const ParsedUse& use) {
  return recorded.use.secret() != use.use.secret() ||
         (!share_a_scope(recorded.use, use.use) && has_same_clients(recorded, use));
}

const ParsedUse* find_conflict(const Uses& record, const ParsedUse& use) {
  const auto found =
      std::ranges::find_if(record, [&](const ParsedUse* entry) { return conflict(*entry, use); });
  return found == record.end() ? nullptr : *found;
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
