// The services that share one address and port, by the names that choose them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>
#include <string_view>

namespace seawall::proxy {

struct Service;

class VirtualHosts {
 public:
  /// The place where a service's current version is kept, until the next reload.
  using Slot = const std::shared_ptr<Service>;

  /// An empty `host` makes it the default.
  void add(const std::string& host, Slot& service) { services_[host] = service; }
  void clear() { services_.clear(); }

  /// For a server name or a Host, as the client wrote it: the service with that name, or else with a wildcard
  /// for it, or else the default. Null if there is none.
  [[nodiscard]] Slot* find(std::string_view authority) const;
  [[nodiscard]] bool leads_to(std::string_view authority, const Service& service) const;

 private:
  absl::flat_hash_map<std::string, std::shared_ptr<Service>> services_;
};

}  // namespace seawall::proxy
