#include "config/clients.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <functional>

namespace seawall::config {
namespace {

std::string wildcard_for(const std::string& host) {
  return "*" + host.substr(std::min(host.find('.'), host.size()));
}

}  // namespace

bool Clients::gets(const std::string& host) const {
  if (others_hosts.contains(host)) return false;
  const std::string wildcard = wildcard_for(host);
  return is_default() ? !others_hosts.contains(wildcard) : hosts.contains(host) || hosts.contains(wildcard);
}

std::string host_in(std::string_view authority) {
  std::string host(authority.substr(0, authority.find(':')));
  absl::AsciiStrToLower(&host);
  if (host.ends_with('.')) host.pop_back();
  return host;
}

Clients clients_of(const MeshConfig& mesh, const Service& service) {
  Clients clients{service.name, {}, {service.hosts.begin(), service.hosts.end()}};
  for (const Endpoint& endpoint : service.endpoints()) clients.endpoints.push_back(endpoint.to_string());
  for (const Service& other : mesh.services) {
    if (other.endpoint != service.endpoint || other.name == service.name) continue;
    for (const std::string& host : other.hosts) {
      if (clients.is_default() || clients.hosts.contains(wildcard_for(host)))
        clients.others_hosts.insert(host);
    }
  }
  return clients;
}

bool share_a_host(const Clients& one, const Clients& other) {
  return (one.is_default() && other.is_default()) ||
         std::ranges::any_of(one.hosts, std::bind_front(&Clients::gets, &other)) ||
         std::ranges::any_of(other.hosts, std::bind_front(&Clients::gets, &one));
}

bool share_an_endpoint(const Clients& one, const Clients& other) {
  return std::ranges::find_first_of(one.endpoints, other.endpoints) != one.endpoints.end();
}

bool share_a_port(const Clients& one, const Clients& other) {
  const auto port = [](std::string_view endpoint) { return endpoint.substr(endpoint.rfind(':') + 1); };
  return std::ranges::find_first_of(one.endpoints, other.endpoints, {}, port, port) != one.endpoints.end();
}

Overlap overlap(const Clients& one, const Clients& other) {
  if (one.service == other.service) return Overlap::certain;
  if (!share_an_endpoint(one, other) || !share_a_host(one, other)) return Overlap::none;
  return one.is_default() == other.is_default() ? Overlap::certain : Overlap::by_default;
}

}  // namespace seawall::config
