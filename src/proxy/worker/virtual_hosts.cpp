#include "proxy/worker/virtual_hosts.hpp"

#include "config/clients.hpp"
#include "proxy/worker/context.hpp"

namespace seawall::proxy {

VirtualHosts::Slot* VirtualHosts::find(std::string_view authority) const {
  std::string name = config::host_in(authority);
  auto found = services_.find(name);
  if (const size_t dot = name.find('.'); found == services_.end() && dot != name.npos && dot > 0)
    found = services_.find(name.replace(0, dot, "*"));
  if (found == services_.end()) found = services_.find("");
  return found == services_.end() ? nullptr : &found->second;
}

bool VirtualHosts::leads_to(std::string_view authority, const Service& service) const {
  Slot* found = find(authority);
  return found != nullptr && (*found)->name == service.name;
}

}  // namespace seawall::proxy
