// Lets a TLS session resume at any gateway. Each seals its tickets with random keys of its own, and tells
// those to the other gateways. No key is stored, or derived from anything that is, so forward secrecy holds.
#pragma once

#include "gateway/handover/handover.pb.h"
#include "mesh/mesh.hpp"
#include "proxy/worker.pb.h"

namespace seawall::gateway {

/// A gateway replaces its keys this often, and at a reload or restart.
constexpr Duration kTicketKeyLifetime = 12h;

class TicketKeys {
 public:
  TicketKeys(mesh::Mesh& mesh, proxy::wire::Setup& setup, const handover::Header* predecessor);

  /// For each new setup. A fresh key gives way to the present one if too many must still open tickets.
  void take_up(proxy::wire::Setup& setup);
  [[nodiscard]] Instant next_due() const { return next_due_; }
  /// Those that may have sealed a ticket that is still good.
  proxy::wire::TicketKeys usable(Instant now);
  void bequeath(handover::Header& legacy) const;

 private:
  void remember(mesh::NodeId gateway, const proxy::wire::TicketKeys& present, Instant now);
  void tell(const mesh::Peer& peer);

  mesh::Mesh& mesh_;
  proxy::wire::TicketKeys own_;
  Instant next_due_;
  std::vector<handover::TicketKey> held_;  // of all gateways, the oldest first
};

}  // namespace seawall::gateway
