// What a service's idempotency keys are stored under. A retry is recognised only in the scope of its first
// attempt, so a change of scope goes through a time in which each key is claimed in both.
#pragma once

#include "config/mesh_config.hpp"

namespace seawall::config {

struct KeyScope {
  std::string service;
  std::vector<std::string> account_fields;  ///< In lower case, and sorted.
  bool has_subject = false;                 ///< The account begins with that of the client's certificate.

  [[nodiscard]] bool has_accounts() const { return has_subject || !account_fields.empty(); }
  bool operator==(const KeyScope&) const = default;
};

/// The ledger's roster stores this text, so its form must stay.
std::string to_string(const KeyScope& scope);
KeyScope parse_scope(std::string_view text);

KeySettings key_settings(const MeshConfig& mesh, const std::string& service);
bool uses_ledger(const MeshConfig& mesh, const Service& service);

/// The headers that may hold a key, in lower case and in order.
std::vector<std::string> key_fields_of(const KeySettings& keys);

/// The present scope, and then the former one if the service has one.
std::vector<KeyScope> key_scopes(const MeshConfig& mesh, const Service& service);

/// Stands for the services that list any of this one's hosts at another address. Never 0.
std::uint64_t digest_of_neighbours(const MeshConfig& mesh, const Service& service);

/// Stands for every setting that goes into the service's keys and claims at a gateway of this origin. Never
/// 0.
std::uint64_t key_edition(const MeshConfig& mesh, const Service& service, const std::string& origin);

/// Throws InputError, with the remedy, if `next` would take a retry from the time of `earlier` for new.
void check_key_scopes(const MeshConfig& earlier, const MeshConfig& next);

/// Throws InputError if one application is declared as an IPv4 service and an IPv6 one. Clients change family
/// between attempts, and each service has keys of its own.
void check_families_share_keys(const MeshConfig& mesh);

}  // namespace seawall::config
