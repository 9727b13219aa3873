// The network stacks outside the mesh: those of the clients, of visitors, and of the neighbours' routers.
#pragma once

#include <map>

#include "lab/world/host/host.hpp"
#include "lab/world/wire/wire.hpp"

namespace seawall::lab::world {

class Outside {
 public:
  /// The layout and the wire must outlive this.
  Outside(const Layout& layout, const traffic::Population& population, Wire& wire);

  [[nodiscard]] const NetworkNamespace& routers() const { return routers_; }
  /// Linux turns timestamps off for a whole stack, so clients without them have their own.
  [[nodiscard]] const NetworkNamespace& clients(bool timestamps) const {
    return clients_[timestamps ? 0 : 1];
  }
  /// A host in that network, for any program. It is made on first use.
  const Host& visitor(NetworkIndex network);

  /// The clean clients' connections, as their kernels see them.
  [[nodiscard]] Flows open_flows() const;
  /// By network: how many of those there are, and of visitors'.
  [[nodiscard]] std::vector<double> open_connections() const;

 private:
  void set_up_routers();
  void set_up_clients(bool timestamps);

  const Layout& layout_;
  const traffic::Population& population_;
  Wire& wire_;
  NetworkNamespace routers_ = NetworkNamespace::create();
  std::array<NetworkNamespace, 2> clients_{NetworkNamespace::create(), NetworkNamespace::create()};
  std::map<NetworkIndex, Host> visitors_;
};

}  // namespace seawall::lab::world
