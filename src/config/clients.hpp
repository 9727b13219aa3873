// Whose requests a service gets, and so which service of a later config may get their retries.
#pragma once

#include <set>
#include <unordered_set>

#include "config/mesh_config.hpp"

namespace seawall::config {

/// The ledger's roster stores these.
struct Clients {
  std::string service;
  std::vector<std::string> endpoints;
  std::set<std::string> hosts;         ///< None for the endpoint's default service.
  std::set<std::string> others_hosts;  ///< Those that it would get, had no other service there named them.

  [[nodiscard]] bool is_default() const { return hosts.empty(); }
  /// Whether that host, as from host_in(), leads to the service.
  [[nodiscard]] bool gets(const std::string& host) const;
};

/// A server name or a Host without its port and final dot, in lower case.
std::string host_in(std::string_view authority);

Clients clients_of(const MeshConfig& mesh, const Service& service);

/// Whether some host leads to both, were they at one endpoint.
bool share_a_host(const Clients& one, const Clients& other);
bool share_an_endpoint(const Clients& one, const Clients& other);
/// If so, a change in DNS can take a client from one to the other.
bool share_a_port(const Clients& one, const Clients& other);

/// Rules out most services that share no host with some clients, far quicker than clients_of() would.
class HostFilter {
 public:
  /// It refers to `clients`.
  explicit HostFilter(const Clients& clients);

  [[nodiscard]] bool may_share_any_of(const std::vector<std::string>& hosts) const;

 private:
  std::unordered_set<std::string_view> names_;
  std::unordered_set<std::string_view> domains_;  // of those
  std::unordered_set<std::string_view> wildcards_;
};

enum class Overlap : std::uint8_t {
  none,
  /// One names a host that the other gets as the default. Any name that is added or removed does that, and
  /// mostly no client has moved, so it calls for no former_ lines.
  by_default,
  certain,
};
Overlap overlap(const Clients& one, const Clients& other);

}  // namespace seawall::config
