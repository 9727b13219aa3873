// Whose requests a service gets. A retry may go to a service of a later config only if its clients overlap
// those of the service that had the first attempt.
#pragma once

#include <set>

#include "config/mesh_config.hpp"

namespace seawall::config {

/// The ledger's roster stores these.
struct Clients {
  std::string service;
  std::string endpoint;
  std::set<std::string> hosts;         ///< None for the endpoint's default service.
  std::set<std::string> others_hosts;  ///< Those that it would get, had no other service there named them.
  std::string unrelated_default;       ///< The default service, if it has none of this one's applications.
};

Clients clients_of(const MeshConfig& mesh, const Service& service);

/// Whether some host leads to both, were they at one endpoint. Most new names never were the default
/// service's, so a name that comes from or goes to an unrelated one does not count.
bool share_a_host(const Clients& one, const Clients& other);

bool overlap(const Clients& one, const Clients& other);

/// Whether an origin has one application for both.
bool share_an_application(const MeshConfig& mesh, const Service& service, const MeshConfig& other_mesh,
                          const Service& other);

}  // namespace seawall::config
