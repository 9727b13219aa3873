// What a service's idempotency keys are stored under. A retry is recognised only in the scope of its first
// attempt, so a change of scope goes through a time in which each key is claimed in both.
#pragma once

#include "config/mesh_config.hpp"

namespace seawall::config {

struct KeyScope {
  std::string service;
  std::vector<std::string> account_fields;  ///< In lower case, and sorted.

  bool operator==(const KeyScope&) const = default;
};

/// The present scope, and then the former one if the service has one.
std::vector<KeyScope> key_scopes(const MeshConfig& mesh, const std::string& service);

/// Throws InputError, with the remedy, if `next` would take a retry from the time of `earlier` for new.
void check_key_scopes(const MeshConfig& earlier, const MeshConfig& next);

}  // namespace seawall::config
