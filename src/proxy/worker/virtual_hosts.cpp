#include "proxy/worker/virtual_hosts.hpp"

#include "config/clients.hpp"
#include "proxy/worker/context.hpp"

namespace seawall::proxy {

VirtualHosts::Slot* VirtualHosts::find(std::string_view authority) const {
  const std::string name = config::host_in(authority);
  if (const auto found = services_.find(name); found != services_.end()) return &found->second;
  // A wildcard covers one label, as in a certificate. But an application's may cover any number, so the
  // default service must not lead there, past the other's client_ca and rules.
  constexpr size_t kLongestName = 255;
  for (size_t dot = name.find('.', name.size() - std::min(name.size(), kLongestName)); dot != name.npos;
       dot = name.find('.', dot + 1)) {
    const auto found = services_.find("*" + name.substr(dot));
    if (found != services_.end()) return dot > 0 && dot == name.find('.') ? &found->second : nullptr;
  }
  const auto found = services_.find("");
  return found == services_.end() ? nullptr : &found->second;
}

bool VirtualHosts::leads_to(std::string_view authority, const Service& service) const {
  Slot* found = find(authority);
  return found != nullptr && (*found)->name == service.name;
}

}  // namespace seawall::proxy
