#include "config/clients.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <functional>

namespace seawall::config {
namespace {

/// From its first dot.
std::string_view domain_of(std::string_view host) {
  return host.substr(std::min(host.find('.'), host.size()));
}

/// Each without its star.
std::set<std::string_view> wildcards_of(const Clients& clients) {
  std::set<std::string_view> domains;
  for (auto host = clients.hosts.lower_bound("*"); host != clients.hosts.end() && host->starts_with('*');
       ++host)
    domains.insert(std::string_view(*host).substr(1));
  return domains;
}

/// Whether `taker` gets any host that `lister` names. It walks both lists once, since they may be long.
bool gets_any_of(const Clients& taker, const Clients& lister) {
  if (taker.is_default()) return std::ranges::any_of(lister.hosts, std::bind_front(&Clients::gets, &taker));
  const std::set<std::string_view> domains = wildcards_of(taker);
  auto own = taker.hosts.begin();
  return std::ranges::any_of(lister.hosts, [&](const std::string& host) {
    while (own != taker.hosts.end() && *own < host) ++own;
    const bool is_listed =
        (own != taker.hosts.end() && *own == host) || (!domains.empty() && domains.contains(domain_of(host)));
    return is_listed && taker.gets(host);
  });
}

}  // namespace

bool Clients::gets(const std::string& host) const {
  if (others_hosts.contains(host)) return false;
  const std::string wildcard = std::string("*").append(domain_of(host));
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
  const std::set<std::string_view> domains = wildcards_of(clients);
  if (!clients.is_default() && domains.empty()) return clients;
  for (const Service& other : mesh.services) {
    if (other.endpoint != service.endpoint || other.name == service.name) continue;
    for (const std::string& host : other.hosts) {
      if (clients.is_default() || domains.contains(domain_of(host))) clients.others_hosts.insert(host);
    }
  }
  return clients;
}

bool share_a_host(const Clients& one, const Clients& other) {
  return (one.is_default() && other.is_default()) || gets_any_of(other, one) || gets_any_of(one, other);
}

bool share_an_endpoint(const Clients& one, const Clients& other) {
  return std::ranges::find_first_of(one.endpoints, other.endpoints) != one.endpoints.end();
}

bool share_a_port(const Clients& one, const Clients& other) {
  const auto port = [](std::string_view endpoint) { return endpoint.substr(endpoint.rfind(':') + 1); };
  return std::ranges::find_first_of(one.endpoints, other.endpoints, {}, port, port) != one.endpoints.end();
}

HostFilter::HostFilter(const Clients& clients) {
  for (const std::string& host : clients.hosts) {
    names_.insert(host);
    domains_.insert(domain_of(host));
    if (host.starts_with('*')) wildcards_.insert(domain_of(host));
  }
}

bool HostFilter::may_share_any_of(const std::vector<std::string>& hosts) const {
  return names_.empty() || std::ranges::any_of(hosts, [this](const std::string& host) {
           return names_.contains(host) ||
                  (host.starts_with('*') ? domains_ : wildcards_).contains(domain_of(host));
         });
}

Overlap overlap(const Clients& one, const Clients& other) {
  if (one.service == other.service) return Overlap::certain;
  if (!share_an_endpoint(one, other) || !share_a_host(one, other)) return Overlap::none;
  return one.is_default() == other.is_default() ? Overlap::certain : Overlap::by_default;
}

}  // namespace seawall::config
