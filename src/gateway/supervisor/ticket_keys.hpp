// Lets a TLS session resume at any gateway. Each seals its tickets with random keys of its own, and tells
// those to the other gateways. No key is stored, or derived from anything that is, so forward secrecy holds.
#pragma once

#include <map>

#include "mesh/mesh.hpp"
#include "proxy/worker.pb.h"

namespace seawall::gateway {

/// A gateway replaces its keys this often, and at each reload.
constexpr Duration kTicketKeyLifetime = 12h;

class TicketKeys {
 public:
  TicketKeys(mesh::Mesh& mesh, const proxy::wire::Setup& setup);

  /// For each new setup.
  void publish(const proxy::wire::Setup& setup);
  /// Those that may have sealed a ticket that is still good.
  proxy::wire::TicketKeys usable(Instant now);

 private:
  struct Held {
    proxy::wire::TicketKeys keys;
    Instant until;
  };
  struct Generations {
    Held latest;
    Held former;
  };

  void remember(mesh::NodeId gateway, proxy::wire::TicketKeys keys);
  void tell(const mesh::Peer& peer);

  mesh::Mesh& mesh_;
  std::map<mesh::NodeId, Generations> held_;
};

}  // namespace seawall::gateway
