// The gateways' addresses that an application can learn, and that mesh.toml does not give: those from which
// they connect to it, and the public ones of a host that it shares with one. The addresses of each
// origin's servers go with them, since only that origin may be able to resolve their names.
//
// An application may store such an address and show it later, through any gateway. So each gateway finds its
// own and tells the others, and all keep the whole list on disk.
#pragma once

#include <map>

#include "base/state_file.hpp"
#include "node/node.hpp"
#include "proxy/checks/health.hpp"

namespace seawall::gateway {

class KnownAddresses {
 public:
  explicit KnownAddresses(node::Node& node);

  /// Notes where the applications are, and from which addresses they have taken connections. `servers` are
  /// this origin's, with those that have left lately.
  void learn(const std::vector<proxy::HealthChecks::Finding>& findings,
             const std::vector<IpAddress>& servers);
  /// Of every gateway in the mesh.
  [[nodiscard]] std::vector<IpAddress> all() const;

 private:
  using Lists = std::map<config::NodeId, std::vector<IpAddress>>;

  static Lists parse(std::string_view text);
  static std::string to_text(const Lists& lists);
  void list_interfaces();
  void look_at_host();
  void hear(config::NodeId teller, std::string_view text);
  void tell(config::NodeId gateway);
  void tell_all();

  node::Node& node_;
  StateFile file_;
  Lists lists_;  // a gateway's former addresses come before its present ones
  std::vector<Endpoint> applications_;
  std::vector<IpAddress> servers_;
  std::vector<IpAddress> used_sources_;
  std::vector<IpAddress> on_host_;
  bool is_listing_ = false;
  ThreadPool kernel_;
  Ticker looking_;
};

}  // namespace seawall::gateway
