// The stand-in internet: networks, who buys transit from whom, and where the mesh's sites plug in.
// The seed fixes all of it. Capacities are in the scenario's full-size units.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "asmap/as_map.hpp"
#include "base/address.hpp"
#include "base/location.hpp"
#include "base/time.hpp"
#include "lab/scenario/scenario.hpp"

namespace seawall::internet {

using scenario::Region;

/// Positions in the vectors of a Topology.
using NetworkIndex = std::uint32_t;
using SiteIndex = std::uint32_t;
using LinkIndex = std::uint32_t;
constexpr LinkIndex kNoLink = UINT32_MAX;

enum class Tier : std::uint8_t { backbone, transit, stub };

/// A network's routers in one place. Each presence chooses its own route.
struct Presence {
  Region region{};
  Location location;
};

struct Network {
  asmap::Asn asn = 0;
  Tier tier = Tier::stub;
  std::vector<Presence> presences;      ///< Its clients and attackers are at the first.
  std::vector<NetworkIndex> providers;  ///< Each comes before this network.
  std::vector<NetworkIndex> peers;
  double popularity = 0;  ///< How likely others are to buy from it.
  Prefix prefix;          ///< In 240.0.0.0/5, and a /20 or larger for up to 32,768 networks.
  double client_share = 0;
  double settle_s = 0;  ///< How long it takes to follow a route change.
  bool ignores_length = false;
  bool damps = false;       ///< What it hears from our sites.
  bool damps_afar = false;  ///< What it hears from other networks.
  bool strips_prepends = false;
  bool hunts = false;                         ///< It has no route for a while after a withdrawal.
  std::optional<NetworkIndex> main_provider;  ///< Preferred to the others at any path length.
  std::optional<double> flowspec_delay_s;     ///< If it enforces our rules: how long they take.

  [[nodiscard]] Region region() const { return presences.front().region; }
  [[nodiscard]] Location location() const { return presences.front().location; }
};

/// One BGP session of a site, and the cable under it.
struct Link {
  std::string name;  ///< The neighbour's name in mesh.toml.
  SiteIndex site = 0;
  NetworkIndex neighbour = 0;
  bool transit = true;  ///< Otherwise the neighbour is a peer.
  double capacity_gbps = 0;
};

struct Site {
  std::string name;
  Region region{};
  Location location;
  double capacity_gbps = 0;
  double capacity_mpps = 0;
  std::vector<LinkIndex> links;
};

struct Topology {
  std::vector<Network> networks;
  std::vector<Site> sites;
  std::vector<Link> links;  ///< In the order of their sites.
  double hidden_metric_km = 1000;

  [[nodiscard]] std::optional<NetworkIndex> network_of(const IpAddress& address) const;
};

Topology generate_topology(const scenario::Scenario& scenario);

/// Takes networks and links from a real AS graph, and makes up what that lacks: places, clients and sites.
Topology topology_from(const std::vector<asmap::AsLink>& links, const scenario::Scenario& scenario);

}  // namespace seawall::internet
