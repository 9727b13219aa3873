// A retry is recognised only if its gateway hashes it as the first attempt's did: with the same secret, and
// in a scope that both claim. So the roster records every way of making keys that was in use within a
// retention, and a gateway whose own way would miss some of those keys takes no keyed requests.
#pragma once

#include "config/clients.hpp"
#include "config/key_scope.hpp"
#include "ledger/key_use.pb.h"

namespace seawall::ledger {

config::Clients clients_in(const KeyUse& use);
void set_clients(KeyUse& use, const config::Clients& clients);
std::vector<config::KeyScope> scopes_in(const KeyUse& use);
std::uint64_t digest_of(const KeyUse& use);
bool is_same(const KeyUse& one, const KeyUse& other);
bool is_among(const KeyUse& use, const std::vector<KeyUse>& uses);
bool share_a_scope(const KeyUse& one, const KeyUse& other);

/// A use with what takes time to derive from it, since it may list many hosts and is compared with many uses.
struct ParsedUse {
  ParsedUse() = default;
  explicit ParsedUse(KeyUse source, std::uint32_t age_s = 0)
      : use(std::move(source)), clients(clients_in(use)), digest(digest_of(use)), unused_s(age_s) {}

  KeyUse use;
  config::Clients clients;
  std::uint64_t digest = 0;
  std::uint32_t unused_s = 0;  ///< For an entry of the record.
};
using Uses = std::vector<const ParsedUse*>;

std::vector<ParsedUse> parse_uses(const KeyRecord& record);
Uses pointers_to(const std::vector<ParsedUse>& uses);
bool is_among(const ParsedUse& use, const Uses& uses);
bool has_same_clients(const ParsedUse& one, const ParsedUse& other);

/// Whether `use` is refused while `recorded` is in the record.
bool conflict(const ParsedUse& recorded, const ParsedUse& use);
/// The entry whose keys `use` would take for new, or null.
const ParsedUse* find_conflict(const Uses& record, const ParsedUse& use);

/// Its service and hosts, for an operator.
std::string describe_hosts(const KeyUse& use);
/// For an operator: what differs, and the remedy.
std::string describe_conflict(const KeyUse& recorded, const KeyUse& use);

}  // namespace seawall::ledger
