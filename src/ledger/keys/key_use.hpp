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
bool has_same_clients(const KeyUse& one, const KeyUse& other);
bool share_a_scope(const KeyUse& one, const KeyUse& other);

/// Whether `use` is refused while `recorded` is in the record.
bool conflict(const KeyUse& recorded, const KeyUse& use);
/// The entry whose keys `use` would take for new, or null.
const KeyRecord::Entry* find_conflict(const KeyRecord& record, const KeyUse& use);

/// Its service and hosts, for an operator.
std::string describe_hosts(const KeyUse& use);
/// For an operator: what differs, and the remedy.
std::string describe_conflict(const KeyUse& recorded, const KeyUse& use);

}  // namespace seawall::ledger
