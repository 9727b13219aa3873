#include "config/clients.hpp"

#include <algorithm>

namespace seawall::config {
namespace {

std::string wildcard_for(const std::string& host) {
  return "*" + host.substr(std::min(host.find('.'), host.size()));
}

/// Whether one of the hosts that `named` lists leads to `other`.
bool gets_a_host_of(const Clients& other, const Clients& named) {
  return std::ranges::any_of(named.hosts, [&](const std::string& host) {
    if (other.others_hosts.contains(host)) return false;
    const std::string wildcard = wildcard_for(host);
    if (!other.hosts.empty()) return other.hosts.contains(host) || other.hosts.contains(wildcard);
    return !other.others_hosts.contains(wildcard) && other.service != named.unrelated_default;
  });
}

}  // namespace

Clients clients_of(const MeshConfig& mesh, const Service& service) {
  Clients clients{service.name, service.endpoint.to_string(), {service.hosts.begin(), service.hosts.end()}};
  for (const Service& other : mesh.services) {
    if (other.endpoint != service.endpoint || other.name == service.name) continue;
    if (other.hosts.empty() && !share_an_application(mesh, service, mesh, other))
      clients.unrelated_default = other.name;
    for (const std::string& host : other.hosts) {
      if (clients.hosts.empty() || clients.hosts.contains(wildcard_for(host)))
        clients.others_hosts.insert(host);
    }
  }
  return clients;
}

bool share_a_host(const Clients& one, const Clients& other) {
  return (one.hosts.empty() && other.hosts.empty()) || gets_a_host_of(one, other) ||
         gets_a_host_of(other, one);
}

bool overlap(const Clients& one, const Clients& other) {
  return one.service == other.service || (one.endpoint == other.endpoint && share_a_host(one, other));
}

bool share_an_application(const MeshConfig& mesh, const Service& service, const MeshConfig& other_mesh,
                          const Service& other) {
  return std::ranges::any_of(mesh.origins, [&](const Origin& origin) {
    const Origin* same = other_mesh.find_origin(origin.name);
    if (same == nullptr || !origin.applications.contains(service.name) ||
        !same->applications.contains(other.name))
      return false;
    const std::vector<Application>& applications = origin.applications.at(service.name);
    return std::ranges::find_first_of(applications, same->applications.at(other.name)) != applications.end();
  });
}

}  // namespace seawall::config
