#include "gateway/supervisor/ports.hpp"

#include <map>

#include "proxy/io/local_ports.hpp"

namespace seawall::gateway {

size_t count_local_ports() {
  return proxy::LocalPorts::read().count();
}

std::vector<double> places_by_ports(const proxy::wire::Setup& setup, size_t ports) {
  // Streams may have three quarters of this, which leaves some for payments beside SpentPorts' most.
  constexpr double kUsableShare = 0.7;
  std::map<std::string, int> users;
  for (const proxy::wire::Service& service : setup.services()) {
    for (const std::string& application : service.applications()) ++users[application];
  }
  std::vector<double> places;
  for (const proxy::wire::Service& service : setup.services()) {
    double servers = service.applications().empty() ? 1 : 0;  // a name may be unresolved
    for (const std::string& application : service.applications()) servers += 1.0 / users[application];
    places.push_back(kUsableShare * ports * servers);
  }
  return places;
}

}  // namespace seawall::gateway
