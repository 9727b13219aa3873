// The nftables rules that keep packets for hidden addresses on a site's backhaul.
//
// When the route to a gateway goes, a wider one takes over, and would show the gateway's address to the
// outside. So such a packet may leave only by:
//   - an interface that has the site's address. If that is an uplink, the backhaul is public, and any will
//   do;
//   - a route other than the default, unless it leads to an uplink;
//   - a route to that one address.
//
// They also keep forged BFD packets from BIRD.
#pragma once

#include <set>

#include "config/mesh_config.hpp"

namespace seawall::site {

/// What the rules need of mesh.toml.
struct Backhaul {
  Backhaul(const config::MeshConfig& mesh, const config::Machine& self);

  config::Machine site;
  std::set<IpAddress> nodes;   ///< Gateways and controllers.
  std::set<IpAddress> hidden;  ///< Those, and the applications that are given by address.
};

struct BackhaulRules {
  /// For `nft -f`, which applies it whole or not at all. An address that was hidden before stays so.
  std::string script;
  /// The part of it that only adds to the sets.
  std::string elements;
  /// The nodes to which only a forbidden route leads.
  std::set<IpAddress> cut_off;
};

/// For this host's present addresses and routes.
BackhaulRules make_rules(const Backhaul& backhaul);
/// Whether the kernel has such rules. `nft flush ruleset` removes them.
bool has_backhaul_rules();

}  // namespace seawall::site
